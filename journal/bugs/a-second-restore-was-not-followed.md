# Coordinators did not follow a second restore

**Found by** a tester of disks and the operator's tools.

**How it showed.** A store of three nodes was restored on one, and then once more in the same way. Nothing was stored any more.

**Cause.** A coordinator followed only a restore of its own cluster, or a majority of its `--stores`. Two restores of one cluster are neither.

**Fix.** A restored cluster's random name now shows that it is one, which needs no new field. A coordinator whose cluster has had no leader for 3 s follows any restored cluster that is at work at an address that it counts on. It never goes back to one that it has left.

**Test.** `coordinators_follow_one_restore_after_another_onto_a_minority_of_their_stores`, which hung before.

Following any cluster in that case would be simpler. But a member that was emptied and bootstrapped by mistake would then take traces while the others were down.

**That fix caused a bug,** which a second tester found. While two nodes of the second restore were down, a restarted coordinator turned to a missed node of the first, for good.
The name now holds the restore's time too, and no coordinator goes from a later restore to an earlier one. Time only ever bars a move, so a wrong clock stops no node. It can keep a coordinator from following until that restarts.
