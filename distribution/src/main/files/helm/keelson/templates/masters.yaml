{{- $labels := include "keelson.labels" (list . "master") }}
{{- $name := printf "%s-master" .Release.Name }}
{{- with lookup "apps/v1" "StatefulSet" .Release.Namespace $name }}
{{- $installedCount := get .metadata.annotations "keelson.dev/master-count" }}
{{- if ne (int $installedCount) (int $.Values.masters.count) }}
{{- fail (printf "masters.count is %v; expected %v, the size of the installed group" $.Values.masters.count $installedCount) }}
{{- end }}
{{- end }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  annotations:
    keelson.dev/master-count: {{ quote .Values.masters.count }}
spec:
  serviceName: {{ $name }}
  replicas: {{ .Values.masters.count }}
  # No master is ready before all have started. Updates still replace one at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.masters.storageClassName }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: { storage: {{ .Values.masters.volumeSize }} }
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "keelson.podFields" . | nindent 6 }}
      nodeSelector: {{ toJson .Values.masters.nodeSelector }}
      tolerations: {{ toJson .Values.masters.tolerations }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: {{ .Values.masters.topologyKey }}
              labelSelector:
                matchLabels: {{- $labels | nindent 18 }}
      volumes:
        - { name: temporary, emptyDir: {} }
        - { name: credentials, secret: { secretName: {{ .Values.credentialsSecret }}, defaultMode: 0440 } }
        {{- range .Values.volumes }}
        - {{ toJson . }}
        {{- end }}
      containers:
        - name: master
          args:
            - master
            {{- include "keelson.arguments" . | nindent 12 }}
            - --listen=0.0.0.0:7401
            - --rest-listen=0.0.0.0:7400
            - --memory={{ int .Values.masters.memoryMib }}m
            {{- range $key, $value := .Values.masters.options }}
            - {{ printf "-D%s=%s" $key (kindIs "string" $value | ternary $value (toJson $value)) | quote }}
            {{- end }}
          ports:
            - { name: https, containerPort: 7400 }
            - { name: nodes, containerPort: 7401 }
          resources:
            requests: { cpu: {{ quote .Values.masters.cpu }} }
            limits: { memory: {{ add .Values.masters.memoryMib 128 }}Mi }
          {{- include "keelson.containerFields" . | nindent 10 }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
