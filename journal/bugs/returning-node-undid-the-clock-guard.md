# A returning node made the others forget that the clocks had been behind

**Found by** a tester of the operator's tools, trying the [fix for wrong clocks](wrong-clocks-deleted-traces.md).

**How it showed.** One node was down while the clocks stepped back four days and were corrected. When it returned, all 100 traces from that time read `expired`, 35 s after they were stored.

**Cause.** A node took any other's record of jumps if more had expired by it. That was meant for a rebooted node, whose record is too young. But a record that lacks a jump back is "further" too.

**Fix.** Records are merged, by the earlier date at each time, and each counts only up to its last observation. Only a rebooted node's record is ever replaced, and only by that of a node
that is observing with a quorum. A node that has been away merges before it acts. A merge that would gain under 2 s is skipped, or the delay of each status would add up for ever.

**Tests.** `a_node_that_missed_a_jump_back_does_not_have_the_traces_of_that_time_expire`, and three in `past.rs`.

**Cost.** Time in which most of the machines were off no longer counts toward the retention. Before, one machine that stayed up was enough.
