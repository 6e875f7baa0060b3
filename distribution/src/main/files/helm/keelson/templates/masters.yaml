{{- define "keelson.masterPod" }}
{{- $labels := include "keelson.labels" (list . "master") }}
metadata:
  labels: {{- $labels | nindent 4 }}
spec:
  {{- include "keelson.podFields" . | nindent 2 }}
  nodeSelector: {{ toJson .Values.masters.nodeSelector }}
  tolerations: {{ toJson .Values.masters.tolerations }}
  affinity:
    podAntiAffinity:
      requiredDuringSchedulingIgnoredDuringExecution:
        - topologyKey: {{ .Values.masters.topologyKey }}
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
  topologySpreadConstraints:
    - topologyKey: topology.kubernetes.io/zone
      maxSkew: 1
      # A strict constraint would leave the pods pending on nodes without this label.
      whenUnsatisfiable: ScheduleAnyway
      labelSelector:
        matchLabels: {{- $labels | nindent 10 }}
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
        {{- include "keelson.arguments" . | nindent 8 }}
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
      {{- include "keelson.containerFields" . | nindent 6 }}
{{- end }}

{{- /* The controller replaces the pods from the highest ordinal down, even while one with a lower ordinal is not ready. */}}
{{- define "keelson.requireSpareMaster" }}
{{- $count := int .Values.masters.count }}
{{- $unreadyNames := list }}
{{- $replacesReadyPodFirst := false }}
{{- range until $count }}
{{- $name := printf "%s-master-%d" $.Release.Name . }}
{{- $isReady := false }}
{{- range dig "status" "conditions" list (lookup "v1" "Pod" $.Release.Namespace $name) }}
{{- $isReady = or $isReady (and (eq .type "Ready") (eq .status "True")) }}
{{- end }}
{{- if not $isReady }}
{{- $unreadyNames = append $unreadyNames $name }}
{{- else if $unreadyNames }}
{{- $replacesReadyPodFirst = true }}
{{- end }}
{{- end }}
{{- if and $replacesReadyPodFirst (eq (len $unreadyNames) (int (div $count 2))) (not .Values.masters.allowQuorumLoss) }}
{{- fail (printf "The masters %v are not ready, so replacing another would stop the cluster; repair them first, or set masters.allowQuorumLoss=true" $unreadyNames) }}
{{- end }}
{{- end }}

{{- $labels := include "keelson.labels" (list . "master") }}
{{- $name := printf "%s-master" .Release.Name }}
{{- $pod := include "keelson.masterPod" . | trim }}
{{- with lookup "apps/v1" "StatefulSet" .Release.Namespace $name }}
{{- $installedCount := get .metadata.annotations "keelson.dev/master-count" }}
{{- if ne (int $installedCount) (int $.Values.masters.count) }}
{{- fail (printf "masters.count is %v; expected %v, the size of the installed group" $.Values.masters.count $installedCount) }}
{{- end }}
{{- if ne (get .metadata.annotations "keelson.dev/pod-digest") (sha256sum $pod) }}
{{- include "keelson.requireSpareMaster" $ }}
{{- end }}
{{- end }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  annotations:
    keelson.dev/master-count: {{ quote .Values.masters.count }}
    keelson.dev/pod-digest: {{ sha256sum $pod | quote }}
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
  template: {{- $pod | nindent 4 }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
