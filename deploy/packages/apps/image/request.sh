# shellcheck shell=sh
cd /tmp || exit
backtrail up --hosts 1 --coordinators 1 --stores 1 --dir cluster &
trap 'kill $!; wait' EXIT
tries=0
until backtrail status --dir cluster || [ $((tries += 1)) = 120 ]; do sleep 0.5; done
id=0123456789abcdef0123456789abcdef
curl -sS --fail -H 'Content-Type: application/json' "$(grep -o '"otlp_http": *"[^"]*' cluster/cluster.json | cut -d '"' -f 4)/v1/traces" \
  -d '{"resourceSpans": [{"scopeSpans": [{"spans": [{"traceId": "'$id'", "spanId": "0123456789abcdef", "name": "GET /", "kind": 2,
    "startTimeUnixNano": "1", "endTimeUnixNano": "2", "status": {"code": 2}}]}]}]}'
backtrail trace $id --dir cluster --wait 30s
