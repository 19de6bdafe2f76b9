# With this account, a coordinator's or a store node's first container reads its Node's zone. The main one has no token.
apiVersion: v1
kind: ServiceAccount
metadata: {name: zone-reader}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: backtrail-zone-reader}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: backtrail-agent}
subjects: [{kind: ServiceAccount, name: zone-reader, namespace: {{ .Release.Namespace | quote }} }]
