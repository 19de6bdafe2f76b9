# A full node was given replicas, and never became ready

**Found by** running the store's tests again and again on a busy machine. `a_shard_with_one_copy_refuses_only_while_the_other_node_is_known_to_be_full` hung in 30 of 60 runs that shared one core.

**Cause.** A group's size is that of its largest log among the nodes that have counted their bytes. While its only holder had not, the size was zero, and so fitted an empty node with a full disk.
That node could never catch up.

**Fix.** A full node takes no group of which it has nothing.

**Test.** `a_full_node_takes_no_group_whose_size_is_unknown`. The first test then hung in none of 30 such runs.
