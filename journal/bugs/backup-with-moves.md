# A backup during which replicas moved did not restore

**Found by** a tester of the operator's tools. Six nodes were each away for longer than `--rebuild-after` while they were copied. In 6 of 6 restores a node exited, because its group had gone on without its entries.

**Cause.** Nodes remember memberships that their logs lack. So one copy could name voters whose own copies were all older, and the longest log was on a node that no longer counted.

**Fix.** If no voter's log has reached the newest membership, the group hears every node and is founded anew from the longest log. A second hearing must agree, since statuses of different moments can look the same.
The manual now stops a node only for what changed during a first copy, where a whole `tar` would outlast `--rebuild-after`.

The first try fell back to the newest membership that some log has. The model check refused it: after two lost disks, the group then went on without saying that it had lost anything.

**Test.** `a_backup_during_which_a_replica_moved_is_restored_from_its_longest_log`.

**What is left.** A node that was copied while it was still a learner, and later than all the voters, exits. Waiting for learners at each start would stall a group beside any dead node.
