# An older copy of a pool said "no"

**Found by** a tester of verdicts. An agent was killed and started with an older copy of its `pool` file. A proxy's first try had run there since the copy, and
revision 1 was `complete` without it.

**Cause.** The copy had the same key, boot, name and epoch, and nothing outside the file said how far that epoch had got.

**Fix.** After each turn the agent writes the epoch and the number of its last commit to a file beside the pool. A pool that is behind that file takes a new epoch, so
coordinators count the old one as lost.

**Test.** `an_older_copy_of_the_pool_takes_a_new_epoch`.

**Cost.** One write of 16 bytes in each turn that commits. Triggers that were pending in the copy fire again.

**Still open.** A copy of the whole folder from the same boot, or a virtual machine's snapshot, takes that file back too. Only a coordinator or the store could notice.
See `known_issue_an_older_copy_of_the_whole_folder_keeps_its_epoch`.
