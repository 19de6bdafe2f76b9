# A clean reboot of one host took `complete` from a minute of the fleet's traces

**Found by** a tester of the core, with no fault. A host that had no part in any trace shut down in order and came back with a new pool. All 20 watched traces got a revision with
`unverified crashed` for it. A fleet that reboots one host a minute would have kept no `complete` trace.

**Cause.** The fix for [a pool lost during the watch](pool-lost-during-the-watch.md) counted every former pool as lost. A pool that says goodbye has served until nothing was pinned, so it has no late work to lose.

**Fix.** The watch asks when the host last lost a pool *without* a goodbye. A coordinator that heard the goodbye knows, and an heir learns it from the roster. A trace that is first judged after the reboot
still counts the old pool as lost, since the goodbye's list is gone by then.

**A near miss.** A plain flag on the new pool would have hidden a crash just before the goodbye. So the earlier loss is carried along.

**Tests.** `a_pool_that_said_goodbye_has_lost_no_late_work` and `an_heir_learns_from_the_roster_that_a_pool_said_goodbye`, both seen to fail first, and the store's `the_roster_tells_a_goodbye_from_a_lost_pool`.
