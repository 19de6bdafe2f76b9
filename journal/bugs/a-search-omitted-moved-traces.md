# A search omitted moved traces while the bucket was rolled out

**How it showed.** A tester gave `--bucket` to one node at a time. A node that lacked it, and had no replica that had moved, found 55 of 100 traces and gave no warning.

**Cause.** A node asked for moved traces only if it had a bucket or such a replica itself.

**Fix.** A node's status says whether it has either, and every node that hears so asks from then on. Asking always would have cost each read of a store with no bucket one more call.

**Test.** `a_node_with_neither_the_bucket_nor_a_replica_finds_moved_traces`.
