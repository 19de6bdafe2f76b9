# Each pod is dialled by its own name, also before it is ready.
apiVersion: v1
kind: Service
metadata: {name: coordinator}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: backtrail-coordinator}
  ports: [{name: nodes, port: 7420}, {name: https, port: 7421}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: coordinator}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: backtrail-coordinator}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: coordinator}
spec:
  serviceName: coordinator
  replicas: 2
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: backtrail-coordinator}}
  template:
    metadata: {labels: {app: backtrail-coordinator}}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, runAsUser: 7400, fsGroup: 7400, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {matchLabels: {app: backtrail-coordinator}}
      # The scheduler would place no pod on a node without the label if this were required.
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {app: backtrail-coordinator}}
      volumes:
        - {name: settings, secret: {secretName: coordinator, defaultMode: 0440}}
      containers:
        - name: coordinator
          image: backtrail
          args: [coordinator, --config, /etc/backtrail/coordinator.toml]
          ports: [{name: nodes, containerPort: 7420}, {name: https, containerPort: 7421}]
          readinessProbe: {httpGet: {path: /ready, port: https, scheme: HTTPS}, periodSeconds: 2}
          resources: {requests: {cpu: "2", memory: 4Gi}}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          env:
            - {name: BACKTRAIL_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - name: BACKTRAIL_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - {name: BACKTRAIL_ADVERTISE, value: "$(BACKTRAIL_NAME).coordinator.backtrail.svc:7420"}
          volumeMounts:
            - {name: settings, mountPath: /etc/backtrail, readOnly: true}
