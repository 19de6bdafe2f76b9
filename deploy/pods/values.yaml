image: backtrail:check
otlpFrom: [{namespaceSelector: {matchLabels: {traced: "yes"}}}]
coordinator: {replicas: 2, resources: {requests: {cpu: 100m, memory: 256Mi}}, nodeSelector: {tier: "yes"}}
store: {replicas: 3, disk: 1Gi, resources: {requests: {cpu: 100m, memory: 256Mi}}, nodeSelector: {tier: "yes"}}
agent: {poolMiB: 64}
