# A leader that got no packs kept leading

**Found by** a tester. One of three nodes got no packet over 1,500 bytes. It was never marked slow, and 42 of 120 traces stayed pending.

**Cause.** A leader reports a follower's least delay over all their groups, so that one giant trace blames nobody. The fleet's small entries still passed, so the fleet's leader reported no delay, and the other node's report alone counted as a bad path.

**Fix.** The fleet's group counts only for a follower that is in none of the leader's shards.

**Cost.** A shard that gets no trace still reports no delay, so at a very low rate the node is found only once each of a leader's shards has had one.

**Test.** `a_leader_that_gets_small_messages_and_no_packs_is_replaced`.
