# A restore left heads without their bodies

**Found by** a tester of the operator's tools. Six nodes were copied in turn under load, and restored. Some traces got 503 for good, and searches listed up to six shards as unreachable, with every node up.

**Cause.** Each restart made clients place packs in other shards. Where the head's shard had the later copy, the body was gone, and that looked like a replica that is away.

**Fix.** When a body cannot be read and its shard has begun a generation since, that shard's leader is asked whether it has the entry. If not, the head's shard commits that the head is void.
The index then hides its entries, and the commit lists no seals, so indexing and forwarding pass it. The pass over the logs, a minute after a start, checks every head in the same way.

**Test.** `traces_whose_bodies_a_restore_lacks_are_given_up_and_spoil_no_search`.

**Cost, and what is left.** The read or search that finds the loss can still fail once. Counts of kinds and the ledger still include such a trace.
