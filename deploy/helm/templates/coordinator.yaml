{{- /* With its renewed certificate, a container that restarts needs no store. */}}
{{- $flags := list "--host-key-dir=/certificate" }}
{{- $mounts := list (dict "name" "certificate" "mountPath" "/certificate") }}
{{- $volumes := list (dict "name" "certificate" "emptyDir" dict) }}
{{ include "backtrail.tier" (dict "root" . "role" "coordinator" "port" 7420 "flags" $flags "mounts" $mounts "volumes" $volumes "mustSpread" true) }}
