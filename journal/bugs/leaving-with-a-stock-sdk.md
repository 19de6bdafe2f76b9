# At a machine's shutdown, the host left while its stock SDK still served

**Found by** a tester of the operator's tools.

**How it showed.** SIGUSR1 made the agent leave within 0.1 s. A Python service with a stock SDK served five more requests as it drained, and
their traces were `complete` without it.

**Cause.** That way of stopping waited for rings only. The other way also asked whether an exporter might still run, as the manual said both did.

**Fix.** It asks the same. The agent serves OTLP for its 25 s, and the host stays registered.

**Test.** `a_host_with_a_stock_sdk_serves_on_when_its_machine_shuts_down`.

**Cost.** Such a host takes 25 s to stop, and traces list it until it returns, is removed, or has been silent for a week.

**Later: such a host may leave after all.** In a fleet that scales itself, each stock host that shut down stayed in every trace until a person removed it. A shutdown now takes 12 s with no OTLP connection and no export as the SDKs' exit.
An SDK that is still draining exports within 5 s of each request, and an idle one usually holds its connection. What is left is an idle SDK with no connection that serves a request between the goodbye and the power going off.
Finding the exporter's process by its socket was ruled out: the agent has no privileges, and pods have namespaces of their own. The test is `an_export_or_an_open_connection_restarts_the_wait`.

**That remainder was a false `complete`,** which 0.5.0 did not have: a request 30 s after the goodbye listed no host. A coordinator now answers for such a host as one with a stock SDK for three minutes more, which is two for the machine to go off and
one for a late trigger. The cause is `no_counts`, so a declared route still clears it, and the cost is three more minutes of a gap that the host's traces had all along. My first version did so after every goodbye, and the simulator rightly called that needless for a host that was
told to leave. So the goodbye now says that it is a shutdown's. The roster does not, so a coordinator that missed the goodbye takes it for one. Dating its departure later was the other option; that gap would be `unreachable`, which no route clears. The test is `a_stock_sdk_may_serve_for_a_while_after_its_hosts_goodbye`.
