# A dead host's allowance kept a collection open for ever

**Found by** the simulator (seed 94011654, and two more in a million), with the cause from a review.

**Cause.** The bytes that a host had been allowed stayed charged after it died. They filled the budget for large traces, so a live host never got its
grant, and the trace waited for that host.

**Fix.** Only streams that are subscribed and not silent are charged.

**Test.** `a_dead_hosts_unused_allowance_does_not_keep_a_live_host_from_its_grant`.

**Cost.** A silent host that wakes may send its allowance on top of the budget.
