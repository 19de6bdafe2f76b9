# A busy node without a quorum answered 503 for traces that it had

**Found by** running the store's tests again and again on a busy machine. `a_lost_nodes_replicas_are_rebuilt_on_the_others_without_an_operator` failed in 4 of 9 runs, and in all of 20 that shared one core.

**Cause.** Without a leader, a read gives each live replica 400 ms, its own included, and readers run at a low priority. It then waited 4 s for a leader, and did not ask the replicas again.

**Fix.** When no leader has come, it asks them again and waits up to 4 s.

**Test.** `a_busy_node_without_a_quorum_still_serves_the_traces_that_it_has`.

**Cost.** Such a read of an absent trace makes one more round of calls before its 503.
