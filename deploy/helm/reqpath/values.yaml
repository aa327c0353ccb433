# Built from deploy/Dockerfile, and pushed to a registry of yours.
image: ""
imagePullSecrets: []
clusterDomain: cluster.local
# Further names for the nodes' certificates, such as an ingress's. The Service's names and localhost are always there.
aliases: []

nodes:
  # To lower it, first run `reqpath cluster remove` for the last pods.
  replicas: 3
  # Found a new cluster at installation. With false the nodes wait for `reqpath cluster restore`.
  # To a tool that applies `helm template`, every change is an installation: set it to false once the cluster runs.
  found: true
  # A node's pod mounts only its own key. An image before 0.3.0 needs all of them mounted.
  mountAllKeys: false
  # Further keys of the Secret NAME-node to put beside the nodes' configurations, such as an S3 store's `ca_file`.
  otherFiles: []
  storage:
    # With false, a pod's data goes with it. That is only for a trial.
    persistent: true
    size: 100Gi
    className: ""
  # `reqpath size` estimates these from a recording.
  resources:
    requests: { cpu: 1, memory: 2Gi }
  nodeSelector: { kubernetes.io/os: linux }
  tolerations: []

agents:
  enabled: true
  # CAP_BPF and CAP_PERFMON, for eBPF probes on sockets: true owners, Unix sockets, sidecars and observed parents.
  # They let the agent read any process's memory. With false it works from packets alone.
  probes: true
  # CAP_SYS_ADMIN, for uprobes: reading inside TLS, and following Go, Tokio, asyncio and queues. It is close to full root on the machine,
  # the agent then has TLS's plain text in its memory, and each probed request takes some microseconds longer.
  # With false, TLS stays opaque and those programs are linked from timing.
  uprobes: true
  # Zone, version and team from the API server. For that each agent's account may read all pods' specifications.
  kubernetesLabels: true
  # The text of a rules file.
  rules: ""
  resources:
    requests: { cpu: 100m, memory: 128Mi }
    limits: { memory: 256Mi }
  nodeSelector: { kubernetes.io/os: linux }
  tolerations: [{ operator: Exists }]

# These are ordered after each installation and upgrade. What is left empty stays as the cluster has it.
retention:
  all: ""
  failed: ""
  diskBudget: ""
notify:
  alertmanagers: []
  # Secrets whose key `url` holds a webhook's address.
  webhookSecrets: []
  # Where people open the UI.
  link: ""
# Once every node runs a new release, set this for one upgrade. No node can go back afterwards.
finishUpgrade: false
