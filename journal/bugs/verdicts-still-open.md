# Bugs in verdicts that are still open

Each has a test whose name begins with `known_issue_`, in `crates/coordinator/tests/verdicts/known_issues.rs` or `crates/sim/tests/seeds.rs`.

**The first request through a new stock SDK is `complete` without it.** Found by a review of loosened tests, and shown by a tester of the clients. Until its first export nothing
on its host knows of the SDK, and its reply has no trail, like that of a database or an outside API. The only sound answer is a doubt on every call with such a reply, which would
leave hardly any trace `complete`. That was not tried. The span comes in revision 2.

**A trace whose only host is silent for a minute is refused as `not_found`.** Found by the history check. The reason is untrue, and until then the trigger misses its 10 s.
A true reason needs a new column in the ledger, which the store keeps. There was no time for that change of format.

**Late work that is lost with its pool during the watch leaves the last revision `complete`.** Found by reading, while fixing the same for a full ring. That fix would serve, but every
reboot would then give a doubt to each trace of the last minute. It was not tried.

**A slow coordinator calls a live host `unreachable`.** Found by the simulator. The answer waits on the coordinator's own narrow link, and it cannot tell whose link that is. A review tried
waiting for hosts that are still being heard, which cured 2 of 9 seeds. The gap's text says only that the host did not answer in time, and a later revision clears it.

**A seal is late when three quarters of the hosts hang, and can wait for silent hosts for too long.** Found by the simulator. Silence on most links looks like a cut of the coordinator's own, which moves the
deadline; and dead hosts lower its weight, which multiplies its patience. That patience is now left out of the last roll call's wait. A review tried removing it all, which cured the waits but took the seeds
with an untrue `unreachable` from 9 to 36.

**A finished visit can be `running` until the next revision.** Found by the simulator. A host that gives up its pin, or whose link is replaced, as a later revision is sealed has a claim that is not yet read.

**A loss from just before a request can cast doubt on it.** Found by the simulator. A host's clock is known only as well as its quickest round trip, and the date of a loss errs late.
The same holds, by up to a minute, where the entry's first record was evicted. The doubt is needless, and hides nothing.
