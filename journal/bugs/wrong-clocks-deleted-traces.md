# Clocks that were wrong together deleted traces, and one that was behind dated them

**Found by** a review of the manual's limits, and shown by a tester of the store.

- Two of three clocks were four days ahead for 20 s. 100 of 100 fresh traces then read `expired`.
- With one node dead and one clock 40 s behind, both live nodes restarted after 30 s. 48 of 48 new traces were dated up to 40 s early.

**Cause.** Expiry followed the median clock at once. After a restart, a tie went to the clock nearer to the newest entry, which is
only a lower bound of the time.

**Fix.** Each node records the jumps of the agreed time against the boot clock (`past.rs`), and saves them. Nothing expires unless its
date is earlier than every date agreed within the last retention of real time. That covers jumps in both directions. The nodes
[merge their records](returning-node-undid-the-clock-guard.md), so one node's outage delays nothing. The same file carries the last confirmed time across a restart, and which
clocks were wrong across a reboot.

Letting a bounded clock creep after the wall clock was considered first. It never catches up after a true outage, or else it deletes early after all.

**Tests.** `clocks.rs` among the store's cluster tests, and the seeded test in `past.rs`. Tests that set all clocks ahead to make traces expire now move the steady clock too.

**Cost.** Time in which every store machine is off does not count, since nothing tells it from a jump. Clocks that jump back pause expiry for up to one retention.
A tie after a reboot, between clocks that were both right before it, can still misdate traces. It cannot make them expire early.
