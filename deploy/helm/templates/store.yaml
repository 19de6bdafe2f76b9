{{- $store := .Values.store }}
{{- $flags := list }}
{{- with $store.retentionHours }}{{ $flags = list (printf "--retention=%dh" (int .)) }}{{ end }}
{{- with $store.forwardTo }}{{ $flags = append $flags (print "--forward-to=" .) }}{{ end }}
{{- $mounts := list (dict "name" "data" "mountPath" "/var/lib/backtrail") }}
{{- /* The sizing formula of docs/performance.md, in GiB. */}}
{{- $bytes := mulf $store.tracesPerSecond $store.bytesPerTrace (default 72 $store.retentionHours) 3600 1.6 }}
{{- $disk := divf $bytes $store.replicas 1073741824 | ceil | int | printf "%dGi" }}
{{- $class := "" }}
{{- /* A disk cannot leave its zone, so an even spread is required only until the first disks are made. */}}
{{- $mustSpread := not (lookup "v1" "PersistentVolumeClaim" .Release.Namespace "data-store-0") }}
{{- with (lookup "apps/v1" "StatefulSet" .Release.Namespace "store").spec }}
{{- $claim := (first .volumeClaimTemplates).spec }}
{{- $disk = $claim.resources.requests.storage }}
{{- $class = $claim.storageClassName }}
{{- $mustSpread = false }}
{{- end }}
{{ include "backtrail.tier" (dict "root" . "role" "store" "port" 7430 "flags" $flags "mounts" $mounts "mustSpread" $mustSpread) }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: {{ $store.disk | default $disk | quote }} }}
        {{- with $store.storageClass | default $class }}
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
