{{/* The labels of one role. The argument is (list ROOT ROLE). */}}
{{- define "keelson.labels" -}}
app.kubernetes.io/name: keelson
app.kubernetes.io/instance: {{ (first .).Release.Name }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{- define "keelson.arguments" -}}
{{- $masters := list }}
{{- range until (int .Values.masters.count) }}
{{- $id := printf "%s-master-%d" $.Release.Name . }}
{{- $masters = append $masters (printf "%s=%s.%s.svc:7401" $id $id $.Release.Namespace) }}
{{- end -}}
- --id=$(POD_NAME)
- --masters={{ join "," $masters }}
- {{ printf "--storage=%s" .Values.storage | quote }}
- --directory=/var/lib/keelson/node
- --credentials=/etc/keelson/credentials
{{- range .Values.allowEnv }}
- {{ printf "--allow-env=%s" . | quote }}
{{- end }}
{{- end }}

{{- define "keelson.podFields" -}}
serviceAccountName: {{ .Values.serviceAccountName }}
# A script can read every file of its pod.
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: { type: RuntimeDefault }
{{- end }}

{{- define "keelson.containerFields" -}}
image: {{ quote .Values.image }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: { drop: [ALL] }
env:
  - { name: POD_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
  - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
  - { name: NODE_NAME, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }
  {{- range .Values.env }}
  - {{ toJson . }}
  {{- end }}
envFrom: {{ toJson .Values.envFrom }}
volumeMounts:
  - { name: data, mountPath: /var/lib/keelson }
  - { name: credentials, mountPath: /etc/keelson/credentials, readOnly: true }
  - { name: temporary, mountPath: /tmp }
  {{- range .Values.volumeMounts }}
  - {{ toJson . }}
  {{- end }}
startupProbe:
  httpGet: { scheme: HTTPS, port: https, path: /health }
  periodSeconds: 2
  timeoutSeconds: 10
  failureThreshold: 300
readinessProbe:
  httpGet: { scheme: HTTPS, port: https, path: /ready }
  periodSeconds: 2
  timeoutSeconds: 10
  # An election must not take all masters out of the service.
  failureThreshold: 5
livenessProbe:
  httpGet: { scheme: HTTPS, port: https, path: /health }
  periodSeconds: 20
  timeoutSeconds: 10
  failureThreshold: 9
{{- end }}
