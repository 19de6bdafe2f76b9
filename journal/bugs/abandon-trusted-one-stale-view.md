# An abandon gave up a shard on one node's stale view

**Found by** running the store's tests again and again on a busy machine. `abandoning_a_dead_node_does_not_give_up_the_unmounted_disks_of_its_shards_other_nodes` got a 404 once.

**Cause.** A shard with no log is given up if all its nodes are down. Each node judged that by its own polls, and one node's word was enough for all.
A node that had not yet heard the shard's other nodes start, or could not reach them, gave up their unmounted disks.

**Fix.** The command names the nodes that answer it, and none of those counts as down.

**Test.** The same test now delays one node's polls, and so failed every time.
