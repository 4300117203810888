# docs/start/kubernetes.md has the steps. NAME below is the name of the Helm release.

image:
  # Where you have pushed the release's image. It is required.
  repository: ""
  # The default is the chart's version.
  tag: ""
  pullSecrets: []

# Begins a new cluster, by a Job that reads the Secret NAME-founder. Only "helm install" obeys it.
found: false

# For members and workers alike: the keys of buckets, the mounts of sources, and any flag of wick as
# a variable, such as WICK_ARCHIVE: s3://segments/wick
env: {}
envFromSecrets: []
volumes: []
volumeMounts: []
# For a role in place of keys. Also set WICK_S3_ROLE in env.
serviceAccountAnnotations: {}

members:
  # The Secret NAME-members must have a cluster file for each.
  replicas: 3
  # A pod has one slot for each CPU that it requests, and its encodes get half of its memory limit.
  # Allow 1Gi a CPU, and at least 4Gi. Add 8Gi for each million titles: this limit is for up to 500,000.
  # Set no CPU limit: prewarm would use it up, and viewers would wait.
  resources:
    requests:
      cpu: 4
    limits:
      memory: 8Gi
  storage:
    size: 200Gi
    # The default is the Kubernetes cluster's.
    class: ""
  # No two members share a value of this label, since a segment's two copies must not fail together.
  topologyKey: kubernetes.io/hostname
  # Spreads the members evenly over the values of this label, such as topology.kubernetes.io/zone, and keeps the
  # Service's traffic in its zone. Then tell wick where they have landed: see docs/cluster/zones.md.
  # It is off because a member could not be scheduled where the machines lack the label. See journal/zones.md.
  zoneKey: ""
  nodeSelector: {}
  tolerations: []
  podAnnotations: {}

workers:
  # They need the Secret NAME-workers, whose key "token" has a worker's token.
  enabled: false
  # Without autoscaling.
  replicas: 1
  # One start can use 16 slots of one pod, so a few large pods are better than many small ones.
  resources:
    requests:
      cpu: 16
    limits:
      memory: 16Gi
  # Follows wick_slots_wanted. It needs KEDA, and a Prometheus that scrapes the members and gives
  # their metrics the labels "namespace" and "pod".
  autoscaling:
    # Setting this turns it on.
    prometheusURL: ""
    minReplicas: 0
    maxReplicas: 20
  nodeSelector: {}
  tolerations: []
  podAnnotations: {}

service:
  type: ClusterIP
  annotations: {}

# An Ingress for media alone. Setting the host turns it on.
ingress:
  host: ""
  className: ""
  tlsSecret: ""
  annotations: {}

# A PodMonitor of the members, for the Prometheus Operator.
podMonitor:
  enabled: false
  labels: {}
