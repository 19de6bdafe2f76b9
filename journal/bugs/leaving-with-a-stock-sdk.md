# At a machine's shutdown, the host left while its stock SDK still served

**Found by** a tester of the operator's tools.

**How it showed.** SIGUSR1 made the agent leave within 0.1 s. A Python service with a stock SDK served five more requests as it drained, and
their traces were `complete` without it.

**Cause.** That way of stopping waited for rings only. The other way also asked whether an exporter might still run, as the manual said both did.

**Fix.** It asks the same. The agent serves OTLP for its 25 s, and the host stays registered.

**Test.** `a_host_with_a_stock_sdk_serves_on_when_its_machine_shuts_down`.

**Cost.** Such a host takes 25 s to stop, and traces list it until it returns, is removed, or has been silent for a week.
