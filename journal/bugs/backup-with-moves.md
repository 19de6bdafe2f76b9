# A backup during which replicas moved did not restore

**Found by** a tester of the operator's tools. Six nodes were each away for longer than `--rebuild-after` while they were copied. In 6 of 6 restores a node exited, because its group had gone on without its entries.

**Cause.** Nodes remember memberships that their logs lack. So one copy could name voters whose own copies were all older, and the longest log was on a node that no longer counted.

**Fix.** If no voter's log has reached the newest membership, the group hears every node and is founded anew from the longest log. A second hearing must agree, since statuses of different moments can look the same.
The manual now stops a node only for what changed during a first copy, where a whole `tar` would outlast `--rebuild-after`.

The first try fell back to the newest membership that some log has. The model check refused it: after two lost disks, the group then went on without saying that it had lost anything.

**Test.** `a_backup_during_which_a_replica_moved_is_restored_from_its_longest_log`.

## A later copy that started last

**Found by** that test, which failed in 2 of about 20 runs. It was first made to start the later copies first, which hid a real bug, and starts all together again.

**Cause.** A replica hears only the voters of the newest membership that it knows. Earlier copies whose membership lacked a node began a new generation without it, although its later copy had the longest log. That node then exited, and its later traces were gone.

**Fix.** The file `cluster` shows that a folder is a copy. Such a node joins a group in which no voter runs yet only once it has heard every active member that is not abandoned. It remembers that across restarts, until every group has had a leader.

**Test.** `restored_nodes_wait_for_a_later_copy_that_starts_last`, which always failed without the fix.

**Cost.** A member that is gone has to be abandoned after a restore, as the manual already said. So it has after every folder was moved, and after each restart of all nodes on a file system with unstable inodes.

**What is left.** A volume's snapshot does not show as a copy, so the manual says to start the latest first. A node that was copied while it was still a learner, and later than all the voters, exits. Waiting for learners at each start would stall a group beside any dead node.
