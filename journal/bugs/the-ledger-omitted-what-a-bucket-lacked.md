# The ledger omitted what a restore from the bucket had lost

**How it showed.** After a tester's restore from the bucket, 80 of 100 traces read `maybe_lost`, and the ledger had 100 stored.

**Cause.** A record's base ends at the log's end, so the commits that had not moved passed for expired.

**Fix.** A shard that goes on from a record tells the ledger that it has retained only the moved range.

**What is left.** The ledger keeps its counts in 64 stretches of the log, and cannot count a stretch again from the bucket. One that the moved range ends in counts as lost whole.

**Test.** `the_ledger_counts_as_lost_the_traces_that_a_restore_from_the_bucket_lacks`.
