{{- $labels := list }}
{{- range $key, $value := .Values.agent.nodeSelector }}{{ $labels = append $labels (printf "%s=%s" $key $value) }}{{ end }}
# Every 10 s, removes the hosts whose Node has been deleted. With `inventory`, it also declares that the agents' nodes
# are the fleet's hosts. See docs/inventory.md. With `rules`, it sets those once.
apiVersion: apps/v1
kind: Deployment
metadata: {name: inventory}
spec:
  replicas: 1
  # An earlier pod must not set its rules after a later one has.
  strategy: {type: RollingUpdate, rollingUpdate: {maxSurge: 0, maxUnavailable: 1}}
  selector: {matchLabels: {app: backtrail-inventory}}
  template:
    metadata:
      labels: {app: backtrail-inventory}
      # Its emptyDir would otherwise keep the Cluster Autoscaler from removing its node.
      {{- $own := dict "cluster-autoscaler.kubernetes.io/safe-to-evict" "true" "checksum/rules" (sha256sum .Values.rules) }}
      annotations: {{ merge $own .Values.podAnnotations | toJson }}
    spec:
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      serviceAccountName: inventory
      nodeSelector: {kubernetes.io/os: linux}
      enableServiceLinks: false
      terminationGracePeriodSeconds: 1
      securityContext: {runAsNonRoot: true, runAsUser: 7400, fsGroup: 7400}
      volumes:
        - {name: scratch, emptyDir: {}}
        - {name: rules, configMap: {name: rules}}
        - name: credentials
          secret: {secretName: store, defaultMode: 0440, items: [{key: ca.pem, path: ca.pem}, {key: api.token, path: api.token}]}
      containers:
        - name: inventory
          image: {{ .Values.image | quote }}
          workingDir: /var/run/secrets/kubernetes.io/serviceaccount
          command:
            - sh
            - -c
            - |
              api() { path=$1; shift; curl -sS --fail --max-time 30 --cacert ca.crt -H "Authorization: Bearer $(cat token)" "$@" "$API/$path"; }
              nodes() { api nodes -H "Accept: application/json;as=PartialObjectMetadataList;g=meta.k8s.io;v=v1" "$@"; }
              seen=namespaces/{{ .Release.Namespace }}/configmaps/seen-nodes
              while true; do
                api $seen -o "$TMPDIR/seen" &&
                  nodes | backtrail remove-deleted-nodes - --seen "$TMPDIR/seen" >"$TMPDIR/next" &&
                  api $seen -X PUT -H "Content-Type: application/json" --data-binary "@$TMPDIR/next" -o /dev/null
                {{- if .Values.inventory }}
                nodes -G --data-urlencode "labelSelector=$NODES" | backtrail inventory --set - --kubernetes
                {{- end }}
                {{- if .Values.rules }}
                [ -e "$TMPDIR/set" ] || { backtrail rules --set "$RULES" {{- if .Values.confirmRules }} --confirm{{ end }} && : >"$TMPDIR/set"; }
                {{- end }}
                sleep 10
              done
          {{- if .Values.rules }}
          readinessProbe: {exec: {command: [sh, -c, "test -e /tmp/set"]}}
          {{- end }}
          resources: {requests: {cpu: 10m, memory: 64Mi}}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          env:
            # The nodes on which the agent's DaemonSet runs.
            - {name: NODES, value: {{ join "," $labels | quote }} }
            - {name: API, value: "https://kubernetes.default.svc/api/v1"}
            - {name: RULES, value: /rules/rules.toml}
            - {name: TMPDIR, value: /tmp}
            - {name: BACKTRAIL_URL, value: "https://web.{{ .Release.Namespace }}.svc:7431"}
            - {name: BACKTRAIL_CREDENTIALS, value: /etc/backtrail}
          volumeMounts:
            - {name: credentials, mountPath: /etc/backtrail, readOnly: true}
            - {name: rules, mountPath: /rules, readOnly: true}
            - {name: scratch, mountPath: /tmp}
---
apiVersion: v1
kind: ConfigMap
metadata: {name: rules}
data: {rules.toml: {{ toJson .Values.rules }} }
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
---
# The pod keeps the nodes that it has seen here, since its own node may be the next to go.
apiVersion: v1
kind: ConfigMap
metadata: {name: seen-nodes}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: inventory}
rules: [{apiGroups: [""], resources: [configmaps], resourceNames: [seen-nodes], verbs: [get, update]}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: inventory}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: inventory}
subjects: [{kind: ServiceAccount, name: inventory, namespace: {{ .Release.Namespace | quote }} }]
