image:
  # Where you pushed the result of deploy/image/build.
  repository: ""
  # Default: the chart's appVersion.
  tag: ""
  pullPolicy: IfNotPresent
  pullSecrets: []

# Set one of the two.
security:
  # A Secret with the files of `tenure security init`, except ca-key.pem.
  secretName: ""
  # Gives everyone who reaches the pods full access.
  insecure: false

clusterDomain: cluster.local

# false lets pods of one kind share a machine, whose failure then takes all replicas. For a test cluster.
separateMachines: true

# The Job that creates the cluster. It changes nothing in an existing one.
init:
  enabled: true
  # It never changes.
  partitions: 1024

node:
  # At least 3. Drain and remove the last nodes before you lower it.
  replicas: 3
  # The heap is 40% of the memory limit, and at most 4 GiB.
  resources:
    limits: {cpu: 2, memory: 8Gi}
  storage: {size: 100Gi, className: ""}
  # As in docs/configuration.md, such as `retention: 48h`.
  settings: {}
  javaOptions: []
  nodeSelector: {}
  tolerations: []
  podAnnotations: {}
  priorityClassName: ""

manager:
  # 3, 5 or 7, and five in production. It cannot change after the installation.
  replicas: 3
  resources:
    requests: {cpu: 250m}
    limits: {memory: 768Mi}
  storage: {size: 2Gi, className: ""}
  settings: {}
  javaOptions: []
  nodeSelector: {}
  tolerations: []
  podAnnotations: {}
  priorityClassName: ""

# For clients outside Kubernetes, or more than a few hundred.
gateway:
  replicas: 0
  resources:
    requests: {cpu: 1}
    limits: {memory: 1536Mi}
  service: {type: ClusterIP, annotations: {}}
  javaOptions: []
  nodeSelector: {}
  tolerations: []
  podAnnotations: {}
  priorityClassName: ""
