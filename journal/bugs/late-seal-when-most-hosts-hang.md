# A seal was late when most hosts hung

**Found by** the simulator: with four of five hosts silent, a trace took 16 s.

**Cause.** A coordinator waits four times as long as the quickest quarter of the fleet takes, and an unanswered ping counted at its age. So the wait grew as fast as the silence, which is right only if the coordinator itself is cut off.

**The first fix** capped that wait at 2 s while some host answered promptly. The deadline was made of the same wait, so such a seal still took 8 s, and the manual was given an exception for it. With every host silent nothing was
capped, and a later revision's wait had no bound. Links that all closed at once moved the deadline too.

**Fix.** A first revision's deadline has a wait of its own, which grows only with the coordinator's own trouble: a pause, a start, answers that really come slowly, or the silence of the store as well as of the hosts.
At the deadline a roll call counts though it has not settled. While the store answers, no other wait grows past 7 s.

The roll call after the last records also waited its 0.25 s for hosts that had long been dead (stalling seed 60000153, sealed after 7.4 s). It no longer does.

**What failed.** Judging slowness by each link's last answer missed a narrow link that one large frame had just blocked (slow seed 45600478). Any slow answer in 7 s counts, from a quarter of the hosts.

**Tests.** `the_silence_of_most_hosts_or_of_all_takes_no_seal_past_its_deadline`, `a_later_revision_does_not_wait_for_ever_when_every_host_has_died` and
`a_roll_call_at_the_deadline_does_not_wait_again_for_a_host_that_has_long_been_silent`. The test of a coordinator that is cut off for 9 s now cuts it from the store too, since it otherwise demanded a seal after the deadline.

**Cost.** A coordinator that reaches the store and no host for 6 s seals its open traces with `unreachable` gaps, perhaps with no span, and revises them when the hosts are back. It used to wait.
