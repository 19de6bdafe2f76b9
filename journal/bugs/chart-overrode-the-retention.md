# The chart overrode the retention

**Found by** the tester of keys and deployment. `store.toml` said 720 h. After the documented move to the Helm chart, 60 of 60 four-day-old traces had expired.

**Cause.** The chart always passed `--retention=72h`, and a flag overrides the file. It did the same with `--pool-size`, and another size discards an agent's pool.

**Fix.** Both values are unset by default, and become flags only when the operator sets them.

The other flags and variables of the chart and the systemd units name places that the pod or the unit makes: folders, ports, the pod's name and zone. The units also set the log's format. `init` writes only the settings that a file lacks.

**Test.** `deploy/helm/check`, whose `overrides` must print nothing. CI now runs that script.
