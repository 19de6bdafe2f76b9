# Each pod is dialled by its own name, also before it is ready.
apiVersion: v1
kind: Service
metadata: {name: store}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: backtrail-store}
  ports: [{name: nodes, port: 7430}, {name: https, port: 7431}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: store}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: backtrail-store}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: store}
spec:
  serviceName: store
  replicas: 3
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: backtrail-store}}
  template:
    metadata: {labels: {app: backtrail-store}}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, runAsUser: 7400, fsGroup: 7400, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {matchLabels: {app: backtrail-store}}
      # The scheduler would place no pod on a node without the label if this were required.
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {app: backtrail-store}}
      volumes:
        - {name: settings, secret: {secretName: store, defaultMode: 0440}}
      containers:
        - name: store
          image: backtrail
          args: [store, --config, /etc/backtrail/store.toml]
          ports: [{name: nodes, containerPort: 7430}, {name: https, containerPort: 7431}]
          readinessProbe: {httpGet: {path: /ready, port: https, scheme: HTTPS}, periodSeconds: 2}
          resources: {requests: {cpu: "2", memory: 4Gi}}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          env:
            - {name: BACKTRAIL_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - name: BACKTRAIL_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - {name: BACKTRAIL_ADVERTISE, value: "$(BACKTRAIL_NAME).store.backtrail.svc:7430"}
          volumeMounts:
            - {name: settings, mountPath: /etc/backtrail, readOnly: true}
            - {name: data, mountPath: /var/lib/backtrail}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 500Gi}}}
---
# The web page and the API, on the store nodes that are ready.
apiVersion: v1
kind: Service
metadata: {name: web}
spec:
  selector: {app: backtrail-store}
  ports: [{name: https, port: 7431}]
