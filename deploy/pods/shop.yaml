# On each node, a stock SDK's stand-in. It exports a failed request each second, and notes each ID that its agent has taken.
apiVersion: apps/v1
kind: Deployment
metadata: {name: rates, namespace: shop}
spec:
  replicas: 4
  selector: {matchLabels: {app: rates}}
  template:
    metadata: {labels: {app: rates}}
    spec:
      terminationGracePeriodSeconds: 1
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: rates}}}
      volumes: [{name: ids, hostPath: {path: /var/ids, type: Directory}}]
      containers:
        - name: rates
          image: backtrail:check
          env: [{name: TOKEN, valueFrom: {secretKeyRef: {name: otlp, key: otlp.token}}}]
          volumeMounts: [{name: ids, mountPath: /ids}]
          command:
            - sh
            - -c
            - |
              while sleep 1; do
                id=$(IFS=-; printf %s $(cat /proc/sys/kernel/random/uuid))
                curl -sS --fail --max-time 5 -o /dev/null -A OTel-OTLP-Exporter-check -H "Authorization: Bearer $TOKEN" \
                  -H 'Content-Type: application/json' http://otlp.backtrail.svc:4318/v1/traces -d '
                  {"resourceSpans": [{"scopeSpans": [{"spans": [{"traceId": "'"$id"'", "spanId": "0123456789abcdef",
                    "name": "GET", "kind": 2, "endTimeUnixNano": "2", "status": {"code": 2}}]}]}]}' && echo "$id" >>/ids/taken
              done
