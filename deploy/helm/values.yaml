# The defaults are for 2,000 hosts at 1.5 million requests a second, and a storm in which 5% of those are flagged.

image: backtrail:0.7.0

# Required: the pods that may send OTLP, as a NetworkPolicy's peers. Each of them can forge spans, and a pod that is left
# out loses its own. [{namespaceSelector: {}}] lets every pod in, and [] none.
otlpFrom: null
# Who may reach the web page, the API and the metrics, all of which also need a token.
httpFrom: [{namespaceSelector: {}}]

agent:
  poolMiB: 360
  cpu: 100m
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
  retentionHours: 72
  # These two and the retention size the disks. The default triggers flag about 1.1% of the requests.
  tracesPerSecond: 16500
  # For 40 spans of 500 bytes, on all three replicas and with the indexes.
  bytesPerTrace: 18700
  # Each node's disk, such as 500Gi, in place of that estimate. Kubernetes lets neither change after the install.
  disk: ""
  storageClass: ""

# Whether coordinators and store nodes must spread evenly over the zones. Turn it off only if the nodes have no zone
# labels, since their pods would then never be placed.
zones: true

# Whether to declare that the agents' nodes are the whole fleet, so that a deleted node is cleared with no person in the loop.
# It is off because it would also clear a silent host outside this cluster: see journal/inventory.md.
inventory: false
