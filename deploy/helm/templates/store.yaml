{{- $store := .Values.store }}
{{- $flags := list (printf "--retention=%dh" (int $store.retentionHours)) }}
{{- $mounts := list (dict "name" "data" "mountPath" "/var/lib/backtrail") }}
{{- /* The sizing formula of docs/performance.md, in GiB. */}}
{{- $bytes := mulf $store.tracesPerSecond $store.bytesPerTrace $store.retentionHours 3600 1.6 }}
{{- $estimate := divf $bytes $store.replicas 1073741824 | ceil | int }}
{{ include "backtrail.tier" (dict "root" . "role" "store" "port" 7430 "flags" $flags "mounts" $mounts) }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: {{ $store.disk | default (printf "%dGi" $estimate) | quote }} }}
        {{- with $store.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
---
# The web page and the API, on the store nodes that are ready.
apiVersion: v1
kind: Service
metadata: {name: web}
spec:
  selector: {app: backtrail-store}
  ports: [{name: https, port: 7431}]
