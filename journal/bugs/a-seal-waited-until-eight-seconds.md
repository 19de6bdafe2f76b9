# A seal waited until 8 s beside hosts that had been slow

**Found by** an earlier check of the 7 s. It was the known issue P19.

**Cause.** Outside a storm, a coordinator whose hosts had lately answered very late gave a quiet host a further second. A gap for that host would have cost a read and a second seal.

**Fix.** That wait is deleted. The seal names the host at its deadline, and [a ruling lifts the gap](../late-hosts.md).

**Test.** `a_coordinator_whose_hosts_have_answered_late_seals_within_seven_seconds`. Of the simulator's seeds with agents that are short of CPU, 5% had a late seal before, and about 1% have now.

**What is left.** The three of those that were followed had one cause. In a fleet of under ten hosts, one late host is a tenth. A coordinator that has asked it counts it as out of reach after 3 s, and an idle peer does not.
So the first loses its weight, and its traces move. Comparing coordinators only by the hosts that each has lately heard would end that, and needs a further number in each sync.
