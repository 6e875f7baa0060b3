# The image that `./keelson image` has pushed. Required.
image: ""
imagePullSecrets: []
# The cluster's directory in durable storage: s3://BUCKET/PREFIX, or a path in one of `volumes`. Required.
storage: ""
# The Secret with the files of `keelson credentials --tls-host`.
credentialsSecret: keelson-credentials

# The next values apply to all pods.
serviceAccountName: default
env: []
envFrom: []
# The variables that ${env:NAME} in a script may read.
allowEnv: []
volumes: []
volumeMounts: []

masters:
  # 3 or 5. It cannot change after the installation.
  count: 3
  cpu: 2
  memoryMib: 4096
  volumeSize: 20Gi
  storageClassName: ""
  # No two masters run on nodes with the same value of this label. Zones are also used evenly where possible.
  topologyKey: kubernetes.io/hostname
  # Replaces the masters' pods even if that ends the quorum, because others are not ready.
  allowQuorumLoss: false
  # Master options of docs/configuration.md.
  options: {}
  nodeSelector: {}
  tolerations: []

workers:
  count: 4
  # If it exceeds `count`, an autoscaler follows the external metric keelson_desired_workers between the two.
  maxCount: 0
  slots: 4
  memoryMib: 8192
  # The local disk for shuffle and spill files.
  diskSize: 50Gi
  drainTimeoutSeconds: 25
  nodeSelector: {}
  tolerations: []
