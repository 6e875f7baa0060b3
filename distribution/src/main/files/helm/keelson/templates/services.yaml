apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  selector: {{- include "keelson.labels" (list . "master") | nindent 4 }}
  ports:
    - { name: https, port: 7400 }
{{- range until (int .Values.masters.count) }}
---
# Unlike a pod's address, this one survives a restart, so no node waits for a cached DNS record to expire.
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-master-{{ . }}
spec:
  publishNotReadyAddresses: true
  selector:
    statefulset.kubernetes.io/pod-name: {{ $.Release.Name }}-master-{{ . }}
  ports:
    - { name: https, port: 7400 }
    - { name: nodes, port: 7401 }
{{- end }}
