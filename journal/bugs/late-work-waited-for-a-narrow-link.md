# Late work waited for another host's narrow link

**Found by** the history check: `python3 -m checks run agent-slow-dead --seeds 901`.

**How it showed.** While one host had a third of its bandwidth, 40 to 52 traces got a late visit on a healthy host after 11.9 s. If the late work named the narrow host, it took until that link was healed.

**Cause.** A later revision had no deadline. It waited 5.8 s for the roll call's answer from a host that was still being heard, which took it to the last call, and then as long again for that one.
It waited without limit for such a host to answer an ask.

**Fix.** A later revision that has new spans is sealed at the first revision's deadline, with a gap for the slow host, which a further revision closes. It still waits for records that a host has said it holds,
and while the coordinator is itself congested.

**Test.** `late_work_is_stored_in_time_beside_a_host_whose_answers_are_far_behind`.

The same run now has no late visit. One trace is still late: it ran only on the narrow host, so until that answers there is nothing to store.

**What failed.** Treating it just as a first revision cut off a host that had answered the last roll call with a hit, and called its finished visit `running`.
