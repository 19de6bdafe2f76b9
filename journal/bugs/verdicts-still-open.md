# Bugs in verdicts that are still open

Each has a test whose name begins with `known_issue_`, in `crates/coordinator/tests/verdicts/known_issues.rs` or `crates/sim/tests/seeds.rs`.

**A request that enters at a new stock SDK is `complete` without it.** Found by reading, while fixing the same for a callee. Its span looks like a parent from outside. The same wait
would cure it, but behind a load balancer that traces, every trace has such a parent and would take 5.8 s. That was not tried. The span comes in revision 2.

**An old caller behind a hop that replaces the parent ID is not missed.** Shown by a review, on processes. The caller's host lost its pool over 60 s before the callee began, or had forgotten the visit
over 10 s before. The records are then exactly those of a request from outside, so no verdict can tell the two apart. Doubting both would leave no trace with an outside parent
`complete` once any host has evicted anything.

**A pool that was lost before its host joined can leave that host unnamed.** Found by the simulator. The trace is partial, but nothing dates it, and the host joined with the
cluster or over a minute before the oldest record. Nothing on such a host or off it knows of the earlier pool. Only listing every host would name it.

**A slow coordinator calls a live host `unreachable`.** Found by the simulator. The answer waits on the coordinator's own narrow link, and it cannot tell whose link that is. A review tried
waiting for hosts that are still being heard, which cured 2 of 9 seeds. The gap's text says only that the host did not answer in time, and a later revision clears it.

**A seal is late when three quarters of the hosts hang, and can wait for silent hosts for too long.** Found by the simulator. Silence on most links looks like a cut of the coordinator's own, which moves the
deadline; and dead hosts lower its weight, which multiplies its patience. That patience is now left out of the last roll call's wait. A review tried removing it all, which cured the waits but took the seeds
with an untrue `unreachable` from 9 to 36.

**A finished visit can be `running` until the next revision.** Found by the simulator. A host that gives up its pin as a later revision is sealed, or whose piece misses the deadline, has a claim that is not yet read.
The history check showed the same of a host that came back just then. That one is now `unreachable`.

**A loss from just before a request can cast doubt on it.** Found by the simulator. A host's clock is known only as well as its quickest round trip, and the date of a loss errs late.
The same holds, by up to a minute, where the entry's first record was evicted. The doubt is needless, and hides nothing.

**A stall at the end of the wait for a new stock SDK can give a gap.** Found by a tester of the fixes. The roll call that counts begins 5.4 s after the trigger, and the seal is due at 7 s.
Ending the wait before the last call took it from 61 to 3 of 500 traces.
