# After a restore, traces were `complete` without hosts that had joined since the backup

**Found by** a tester of the operator's tools, with no fault but the restore: 10 of 10 first revisions, in 3 of 6 runs.

**Cause.** The roster goes back to the backup. A new coordinator waited for hosts to dial only until those of that roster had, and the newer ones came up to a second later.

**Fix.** A coordinator whose first roster has any pool that has reported calls no roll that counts for 2 s, and then reads the roster again. It cannot tell a restore from any other start, so it always does.

**Not chosen.** A sign from the store that no coordinator had synced for a while: the second coordinator to start would not get it.

**Test.** `a_new_coordinator_gives_the_hosts_that_a_restored_roster_lacks_their_time_to_dial`.

**Cost.** A coordinator that joins a running cluster seals nothing in its first 2 s.

**It stayed open** for a newer host that stays silent, until [the inventory](../inventory.md) took the first way below. The promises had been reworded to put such a host outside the roster, and a review put the old words back.
Only the lost part of the store knew of the host, so nothing can name it. Two ways to doubt it were weighed, and neither was tried:

- A gap with no host in every trace after a restore. Nothing would end it but a new command by which the operator vouches for the roster, and a volume's snapshot does not show as a restore.
- A copy of the roster in each agent's pool. That changes the pool's format and the link, and fails if the hosts that have it are down too.
