# A path that was slow only from a coordinator to one store node held up that node's shards

**Found by** a review of the manual's limits, and shown by a test that held the packs on that path.

**Cause.** Only store nodes measure delays, so the node kept its groups. The client's polls still passed, so it never used a relay.

**Fix.** Once a pack has been 2 s on its way to a leader, and another node's packs and polls take under 250 ms, the client closes the call and relays through that node. It goes on so for 10 s (`view/detour.rs`).
A probe tells a pack that has not arrived from one that waits for its commit, so a slow disk causes no detour.

Sending a second copy was dropped, since it would double the bytes on a coordinator whose own link is full. A pack that fails on the detour stays on the direct path, and one over 8 MiB never leaves it:
otherwise each way could keep cutting the other short.

**Test.** `packs_go_round_a_path_that_is_slow_only_from_the_coordinator_to_their_leader`. The earlier test held every pack that reached the leader, from any sender, so no relay could pass it. This one holds, for good,
each that comes before another node has had it. The fix was not tried on a real slow network.

**Cost.** Some packs take 2 s more, once in 10 s, for as long as the path is slow.
