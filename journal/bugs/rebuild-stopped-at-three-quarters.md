# Lost replicas were not rebuilt on disks that could hold them

**Found by** a review of the manual's limits. Of four nodes at 58% one was lost, and three shards in twelve stayed on two replicas. With all twelve, each disk would have been 77% full, where slow traces still have room.

**Cause.** One limit, 75%, served every move. Its gap to the refusal of slow traces keeps a replica that left a crowded node from moving back, but a lost replica has nowhere to go back to.

**Fix.** A replica that its group lacks goes to a roomy node if there is one, and otherwise to any that stays at or under 79%. Removals and other moves keep the 75%.

Going further was dropped: it would refuse new traces to give a third copy to old ones. Two copies still survive the loss of a node, and `missing_replicas` alerts.

**Test.** `every_lost_replica_is_rebuilt_if_the_other_disks_can_hold_it`.

**Cost.** Such disks take no related traces, and have less room to grow, until the node is back or replaced.
