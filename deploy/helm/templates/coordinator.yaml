{{ include "backtrail.tier" (dict "root" . "role" "coordinator" "port" 7420 "flags" list "mounts" list) }}
