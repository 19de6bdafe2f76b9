# A node that was cut off served deleted traces

**How it showed.** A tester cut one store node off and deleted six traces. That node served all six for as long as the cut lasted.

**Cause.** Without a quorum, any replica served a numbered revision. That was safe while no revision could be withdrawn.

**Fix.** In a store with a bucket, a replica shows a trace only if it has applied all that a leader with a quorum had applied in the last 8 s. A leader takes up to 2 s to notice that it has lost its quorum, which makes 10 s.

**Cost.** Such a store gives 503 for a shard's traces while that shard has no quorum, and after a restart until it has one. It still survives the loss of any one node. A store with no bucket is unchanged.

**Test.** `a_replica_that_cannot_know_of_deletions_shows_no_trace_until_its_shard_has_a_quorum`. It replaces a test of the opposite promise.
