# An agent's restart dropped held and waiting triggers

**Found by** a tester. Twenty slow requests that read `pending` became `unknown` after a SIGTERM. Twenty 504s of a gateway fired no error, and stayed `slow`.

**Cause.** A restarted agent reads its pool from the time of the oldest waiting span. A request that had waited for its threshold was held as of the threshold's arrival, which is after its span.
And a gateway's waiting span was skipped if its trace was pinned or stored in any class.

**Fix.** A held trigger keeps its span's time. A gateway's span is skipped only if its trace has fired as an error. An interval that counts a span from before the restart is not whole, since the last agent may have counted it too.

**Cost.** A gateway's slow request can fire twice around a restart. The second trigger is merged.

**Tests.** `a_slow_request_that_waited_for_its_threshold_outlives_a_restart_while_it_is_held` and `a_gateways_failure_outlives_a_restart_though_its_trace_is_stored_as_slow`.
