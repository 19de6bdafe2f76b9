# After a restore, traces were `complete` without hosts that had joined since the backup

**Found by** a tester of the operator's tools, with no fault but the restore: 10 of 10 first revisions, in 3 of 6 runs.

**Cause.** The roster goes back to the backup. A new coordinator waited for hosts to dial only until those of that roster had, and the newer ones came up to a second later.

**Fix.** A coordinator whose first roster has any pool that has reported calls no roll that counts for 2 s, and then reads the roster again. It cannot tell a restore from any other start, so it always does.

**Not chosen.** A sign from the store that no coordinator had synced for a while: the second coordinator to start would not get it.

**Test.** `a_new_coordinator_gives_the_hosts_that_a_restored_roster_lacks_their_time_to_dial`.

**Cost.** A coordinator that joins a running cluster seals nothing in its first 2 s.

**No fix is possible** for a newer host that stays silent. Only the lost part of the store knew of it, so it is outside the roster, and the manual says so.
