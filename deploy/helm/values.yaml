# The defaults are for 2,000 hosts at 1.5 million requests a second, and a storm in which 5% of those are flagged.

image: backtrail:0.9.0
# Such as [{name: registry}].
imagePullSecrets: []
# For every pod.
podAnnotations: {}

# The fleet's rules, as TOML: see docs/triggers.md. The `inventory` pod sets them each time that it starts, and is unready until
# it has. They add to the rules.toml in the secret `agent`. With none, the chart leaves the fleet's rules as they are.
rules: ""
# Whether `rules` may stop hiding something that the present rules hide. Set it for one upgrade only.
confirmRules: false

# For the Prometheus Operator. The labels are those by which your Prometheus selects its PodMonitors.
podMonitor: {enabled: false, labels: {}}

# Required: the pods that may send OTLP, as a NetworkPolicy's peers. Each of them can forge spans, and a pod that is left
# out loses its own. [{namespaceSelector: {}}] lets every pod in, and [] none.
otlpFrom: null
# Who may reach the web page, the API and the metrics, all of which also need a token.
httpFrom: [{namespaceSelector: {}}]

agent:
  # It overrides `pool-size` in agent.toml, and sizes the pod's memory. With none, that memory is for 360.
  poolMiB: null
  cpu: 100m
  # Gives spans the names of their pod, namespace and workload. Agents then have the right to watch all pods.
  podNames: true
  nodeSelector: {kubernetes.io/os: linux}

coordinator:
  replicas: 6
  resources: {requests: {cpu: "8", memory: 8Gi}}
  nodeSelector: {}
  tolerations: []

store:
  replicas: 12
  resources: {requests: {cpu: "4", memory: 16Gi}}
  nodeSelector: {}
  tolerations: []
  # It overrides `retention` in store.toml, so a shorter one deletes traces. With none, disks are sized for 72.
  retentionHours: null
  # These two and the retention size the disks, at the install. The default triggers flag about 1.1% of the requests.
  tracesPerSecond: 16500
  # For 40 spans of 500 bytes, on all three replicas and with the indexes.
  bytesPerTrace: 18700
  # Each node's disk, such as 500Gi, in place of that estimate. Kubernetes lets neither of these two change after the install.
  # Set it if you apply the output of `helm template`, which cannot see the installed disks' size.
  disk: ""
  storageClass: ""
  # An OTLP/HTTP endpoint that gets every stored trace. Put any `forward-header` in the secret's store.toml.
  forwardTo: ""

# Whether coordinators and store nodes must spread evenly over the zones. Turn it off only if the nodes have no zone
# labels, since their pods would then never be placed. After the install, a store's pods are spread as far as their disks allow.
zones: true

# Whether to declare that the agents' nodes are the whole fleet, so that a node whose agent has never started is in doubt.
# It is off because it would also clear a silent host outside this cluster: see journal/inventory.md. A deleted node leaves either way.
inventory: false
