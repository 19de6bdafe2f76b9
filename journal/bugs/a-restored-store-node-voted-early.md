# A restored store node voted early

**Cause.** A machine that resumes from a snapshot of its memory looks paused to its node, which so skips the handshake and votes with an old log.

**Fix.** Each replica notes VMClock's count as it opens, and compares it at each use of Raft. A check on the beat alone would leave 250 ms in which to vote. Outgoing calls check too: the library's timer could otherwise win an election with the node's own forgotten vote.
A receipt names the count, since the snapshot brings back old receipts together with a disk that fits them. Exiting was rejected, because it needs a supervisor.

**Cost.** One small read for each message, on machines that have the device. The test uses a file in its place, and no real hypervisor was tried.

**Test.** `a_node_whose_machine_is_restored_from_a_snapshot_hears_every_voter_before_it_takes_part`.
