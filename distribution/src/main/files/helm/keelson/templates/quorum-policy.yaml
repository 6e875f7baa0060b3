{{- /* The StatefulSet controller replaces a ready master even while another is down, and ignores the disruption budget. It retries a refused deletion. */}}
{{- if and .Values.masters.admissionPolicy (not .Values.masters.allowQuorumLoss) (gt (int .Values.masters.count) 1) (semverCompare ">=1.30.0-0" .Capabilities.KubeVersion.Version) }}
{{- $name := printf "%s-master.%s" .Release.Name .Release.Namespace }}
{{- $count := int .Values.masters.count }}
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata:
  name: {{ $name }}
spec:
  failurePolicy: Ignore
  paramKind: { apiVersion: apps/v1, kind: StatefulSet }
  matchConstraints:
    resourceRules:
      - { apiGroups: [""], apiVersions: [v1], operations: [DELETE], resources: [pods] }
    namespaceSelector:
      matchLabels: { kubernetes.io/metadata.name: {{ quote .Release.Namespace }} }
    objectSelector:
      matchLabels: {{- include "keelson.labels" (list . "master") | nindent 8 }}
  matchConditions:
    - name: controller
      expression: request.userInfo.username in ['system:serviceaccount:kube-system:statefulset-controller', 'system:kube-controller-manager']
  validations:
    # Scaling down stops the masters on purpose. The status may not yet count the last replaced master.
    - expression: >-
        params.spec.replicas != {{ $count }}
        || params.status.?readyReplicas.orValue(0) > {{ add (div $count 2) 1 }}
        || !oldObject.status.?conditions.orValue([]).exists(condition, condition.type == 'Ready' && condition.status == 'True')
      message: Another master is not ready, so replacing this one would stop the cluster; repair it, or set masters.allowQuorumLoss=true
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata:
  name: {{ $name }}
spec:
  policyName: {{ $name }}
  validationActions: [Deny]
  paramRef:
    name: {{ .Release.Name }}-master
    namespace: {{ quote .Release.Namespace }}
    parameterNotFoundAction: Allow
{{- end }}
