# A seal was late when three quarters of the hosts hung

**Found by** the simulator: with four of five hosts silent, a trace took 16 s.

**Cause.** A coordinator waits four times as long as the quickest quarter of the fleet takes, and an unanswered ping counted at its age. So the wait grew as fast as the silence, which is right only if the coordinator itself is cut off.

**Fix.** While some host answers promptly, one that has sent nothing since its ping counts as 0.5 s at most.

**Test.** `a_seal_is_on_time_when_most_hosts_hang`.

**Cost.** A coordinator that reaches only a few hosts lists the others as `unreachable` by 8 s, and revises its traces when they are back.
