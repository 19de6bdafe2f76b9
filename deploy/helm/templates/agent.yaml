apiVersion: apps/v1
kind: DaemonSet
metadata: {name: agent}
spec:
  selector: {matchLabels: {app: backtrail-agent}}
  updateStrategy: {rollingUpdate: {maxUnavailable: 5%}}
  template:
    metadata: {labels: {app: backtrail-agent}, annotations: {{ toJson .Values.podAnnotations }} }
    spec:
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      serviceAccountName: agent
      # A node that shuts down stops its critical pods last, so the agent outlives the applications.
      priorityClassName: system-node-critical
      terminationGracePeriodSeconds: 90
      enableServiceLinks: false
      nodeSelector: {{ toJson .Values.agent.nodeSelector }}
      tolerations: [{operator: Exists}]
      securityContext: {runAsUser: 7400, runAsGroup: 7400, fsGroup: 7400}
      volumes:
        - {name: settings, secret: {secretName: agent, defaultMode: 0440}}
        # On the node, so that the pool outlives the pod and applications can share the rings.
        - {name: pool, hostPath: {path: /dev/shm/backtrail, type: DirectoryOrCreate}}
        # The node's own key, with which it enrols. It holds the node's name across reboots.
        - {name: key, hostPath: {path: /var/lib/backtrail/agent, type: DirectoryOrCreate}}
      initContainers:
        - name: folders
          image: {{ .Values.image | quote }}
          command:
            - sh
            - -ec
            - |
              install -d -o 7400 -g 7400 -m 0710 /pool
              install -d -o 7400 -g 7400 -m 3770 /pool/rings
              install -d -o 7400 -g 7400 -m 0700 /key
          securityContext: {runAsUser: 0}
          volumeMounts: [{name: pool, mountPath: /pool}, {name: key, mountPath: /key}]
      containers:
        - name: agent
          image: {{ .Values.image | quote }}
          args:
            - agent
            - --config=/etc/backtrail/agent.toml
            - --data-dir=/pool
            - --host-key-dir=/key
            {{- with .Values.agent.poolMiB }}
            - --pool-size={{ int . }}MiB
            {{- end }}
            {{- if .Values.agent.podNames }}
            - --kubernetes-node=$(BACKTRAIL_NAME)
            {{- end }}
            - --http=[::]:7410
            - --otlp-grpc=[::]:4317
            - --otlp-http=[::]:4318
            - --otlp-open
            - --otlp-token-file=/etc/backtrail/otlp.tokens
          ports:
            - {name: https, containerPort: 7410}
            - {name: otlp-grpc, containerPort: 4317}
            - {name: otlp-http, containerPort: 4318}
          readinessProbe: {httpGet: {path: /ready, port: https, scheme: HTTPS}, periodSeconds: 2}
          # A pod is stopped alike for a rollout and for a shutdown, so this asks whether the kubelet is shutting its node
          # down. SIGUSR1 then has the host leave the fleet. An autoscaler's node still serves while it is drained.
          lifecycle:
            preStop:
              exec:
                command:
                  - sh
                  - -c
                  - >-
                    cd /var/run/secrets/kubernetes.io/serviceaccount &&
                    curl -sS --max-time 3 --cacert ca.crt -H "Authorization: Bearer $(cat token)"
                    "https://kubernetes.default.svc/api/v1/nodes/$BACKTRAIL_NAME"
                    | grep -q 'node is shutting down'
                    && kill -USR1 1 || true
          # The pool, a quarter of that for its indexes, 144 MiB of OTLP requests, and the program.
          resources:
            requests:
              cpu: {{ .Values.agent.cpu | quote }}
              memory: {{ add 200 (div (mul (default 360 .Values.agent.poolMiB) 5) 4) }}Mi
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          env:
            - {name: BACKTRAIL_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - name: BACKTRAIL_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
          volumeMounts:
            - {name: settings, mountPath: /etc/backtrail, readOnly: true}
            - {name: pool, mountPath: /pool}
            - {name: key, mountPath: /key}
---
apiVersion: v1
kind: ServiceAccount
metadata: {name: agent}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: backtrail-agent}
rules: [{apiGroups: [""], resources: [nodes], verbs: [get]}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: backtrail-agent}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: backtrail-agent}
subjects: [{kind: ServiceAccount, name: agent, namespace: {{ .Release.Namespace | quote }} }]
{{- if .Values.agent.podNames }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: backtrail-pod-names}
rules: [{apiGroups: [""], resources: [pods], verbs: [watch]}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: backtrail-pod-names}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: backtrail-pod-names}
subjects: [{kind: ServiceAccount, name: agent, namespace: {{ .Release.Namespace | quote }} }]
{{- end }}
---
# Some clusters, such as GKE's, admit critical pods only in a namespace that has a quota for them.
apiVersion: v1
kind: ResourceQuota
metadata: {name: critical-agents}
spec:
  hard: {pods: "1000000"}
  scopeSelector: {matchExpressions: [{scopeName: PriorityClass, operator: In, values: [system-node-critical]}]}
---
# Leads each pod to the agent on its own node, and is not reachable from outside the cluster.
apiVersion: v1
kind: Service
metadata: {name: otlp}
spec:
  internalTrafficPolicy: Local
  # An agent that reaches no coordinator is unready, which halts a rollout, but it still records.
  publishNotReadyAddresses: true
  selector: {app: backtrail-agent}
  ports: [{name: otlp-grpc, port: 4317}, {name: otlp-http, port: 4318}]
