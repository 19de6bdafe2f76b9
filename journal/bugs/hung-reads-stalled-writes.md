# A leader whose reads hung stalled its shards

**Found by** a tester of the operator's tools. On one node of three, reads hung and writes worked. It kept its leads, was not called slow, and up to 40 of 180 new traces were never stored. A new node could not catch up from it.

**Cause.** A disk's delay was only the age of what waited to be written. A leader looks each seal up in its index first, so nothing came to wait.

**Fix.** The delay is also the age, past a second, of the oldest lookup for a write or read of the log. The node is then slow, and a follower takes over. The API's reads are left out, since a large one can be slow on a healthy disk.

**Test.** `a_leader_whose_reads_hang_is_replaced`, which hangs the log. A hung index has only the tester's script.
