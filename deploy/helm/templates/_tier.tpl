{{/* What coordinators and store nodes have in common. It ends inside the StatefulSet's spec. */}}
{{- define "backtrail.tier" }}
{{- $values := index .root.Values .role }}
{{- $labels := dict "app" (print "backtrail-" .role) | toJson }}
# Each pod is dialled by its own name, also before it is ready.
apiVersion: v1
kind: Service
metadata: {name: {{ .role }} }
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{ $labels }}
  ports: [{name: nodes, port: {{ .port }} }, {name: https, port: {{ add1 .port }} }]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: {{ .role }} }
spec:
  maxUnavailable: 1
  selector: {matchLabels: {{ $labels }} }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: {{ .role }} }
spec:
  serviceName: {{ .role }}
  replicas: {{ $values.replicas }}
  podManagementPolicy: Parallel
  selector: {matchLabels: {{ $labels }} }
  template:
    metadata:
      labels: {{ $labels }}
      annotations: {{ toJson .root.Values.podAnnotations }}
    spec:
      imagePullSecrets: {{ toJson .root.Values.imagePullSecrets }}
      serviceAccountName: zone-reader
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, runAsUser: 7400, fsGroup: 7400, fsGroupChangePolicy: OnRootMismatch}
      nodeSelector: {{ toJson $values.nodeSelector }}
      tolerations: {{ toJson $values.tolerations }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {matchLabels: {{ $labels }} }
      {{- if .root.Values.zones }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: {{ ternary "DoNotSchedule" "ScheduleAnyway" .mustSpread }}
          # A lost zone's nodes are tainted, and must not keep pods from starting in the other zones.
          nodeTaintsPolicy: Honor
          labelSelector: {matchLabels: {{ $labels }} }
      {{- end }}
      volumes:
        - {name: settings, secret: {secretName: {{ .role }}, defaultMode: 0440}}
        - {name: zone, emptyDir: {}}
        - name: account
          projected:
            sources: [{serviceAccountToken: {path: token}}, {configMap: {name: kube-root-ca.crt}}]
        {{- range .volumes }}
        - {{ toJson . }}
        {{- end }}
      # From version 1.35 on, Kubernetes gives a pod its node's zone. Before that, this reads it from the Node.
      initContainers:
        - name: zone
          image: {{ .root.Values.image | quote }}
          workingDir: /account
          command:
            - sh
            - -ec
            - |
              if [ -z "$ZONE" ]; then
                node=$(curl -sS --fail --max-time 30 --cacert ca.crt -H "Authorization: Bearer $(cat token)" "$API/nodes/$NODE")
                ZONE=$(printf %s "$node" | grep -o '"topology.kubernetes.io/zone": *"[^"]*"' | head -n 1 | cut -d '"' -f 4)
              fi
              printf %s "$ZONE" >"$OUT"
          resources: {requests: {cpu: 10m, memory: 32Mi}}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          env:
            - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
            - {name: NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: API, value: "https://kubernetes.default.svc/api/v1"}
            - {name: OUT, value: /zone/name}
          volumeMounts: [{name: account, mountPath: /account, readOnly: true}, {name: zone, mountPath: /zone}]
      containers:
        - name: {{ .role }}
          image: {{ .root.Values.image | quote }}
          command: [sh, -ec, 'BACKTRAIL_ZONE=$(cat /zone/name) exec backtrail "$@"', sh]
          args: {{ concat (list .role (printf "--config=/etc/backtrail/%s.toml" .role)) .flags | toJson }}
          ports: [{name: nodes, containerPort: {{ .port }} }, {name: https, containerPort: {{ add1 .port }} }]
          readinessProbe: {httpGet: {path: /ready, port: https, scheme: HTTPS}, periodSeconds: 2}
          resources: {{ toJson $values.resources }}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          env:
            - {name: BACKTRAIL_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: BACKTRAIL_ADVERTISE, value: "$(BACKTRAIL_NAME).{{ .role }}.{{ .root.Release.Namespace }}.svc:{{ .port }}"}
          volumeMounts:
            - {name: settings, mountPath: /etc/backtrail, readOnly: true}
            - {name: zone, mountPath: /zone, readOnly: true}
            {{- range .mounts }}
            - {{ toJson . }}
            {{- end }}
{{- end }}
