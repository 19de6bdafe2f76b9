{{- if .Values.inventory }}
{{- $labels := list }}
{{- range $key, $value := .Values.agent.nodeSelector }}{{ $labels = append $labels (printf "%s=%s" $key $value) }}{{ end }}
# Declares every 10 s that the cluster's Linux nodes are the fleet's hosts; see docs/inventory.md.
apiVersion: apps/v1
kind: Deployment
metadata: {name: inventory}
spec:
  replicas: 1
  selector: {matchLabels: {app: backtrail-inventory}}
  template:
    metadata: {labels: {app: backtrail-inventory}}
    spec:
      serviceAccountName: inventory
      enableServiceLinks: false
      terminationGracePeriodSeconds: 1
      securityContext: {runAsNonRoot: true, runAsUser: 7400, fsGroup: 7400}
      volumes:
        - {name: credentials, secret: {secretName: oncall, defaultMode: 0440}}
      containers:
        - name: inventory
          image: {{ .Values.image | quote }}
          workingDir: /var/run/secrets/kubernetes.io/serviceaccount
          command:
            - sh
            - -c
            - >-
              while true; do
              curl -sS --fail --max-time 30 --cacert ca.crt -H "Authorization: Bearer $(cat token)"
              -H "Accept: application/json;as=PartialObjectMetadataList;g=meta.k8s.io;v=v1"
              -G --data-urlencode "labelSelector=$NODES" https://kubernetes.default.svc/api/v1/nodes
              | backtrail inventory --set - --kubernetes;
              sleep 10;
              done
          resources: {requests: {cpu: 10m, memory: 64Mi}}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          env:
            # The nodes on which the agent's DaemonSet runs.
            - {name: NODES, value: {{ join "," $labels | quote }} }
            - {name: BACKTRAIL_URL, value: "https://web.{{ .Release.Namespace }}.svc:7431"}
            - {name: BACKTRAIL_CREDENTIALS, value: /etc/backtrail}
          volumeMounts: [{name: credentials, mountPath: /etc/backtrail, readOnly: true}]
---
apiVersion: v1
kind: ServiceAccount
metadata: {name: inventory}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: backtrail-inventory}
rules: [{apiGroups: [""], resources: [nodes], verbs: [list]}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: backtrail-inventory}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: backtrail-inventory}
subjects: [{kind: ServiceAccount, name: inventory, namespace: {{ .Release.Namespace | quote }} }]
{{- end }}
