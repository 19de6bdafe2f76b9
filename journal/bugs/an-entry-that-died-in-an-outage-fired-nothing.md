# An entry that died in an outage of the coordinators fired nothing

**Found by** two testers.

**How it showed.** 10 of 10 requests in flight read `unknown` in three cases. The entry died early in an outage of 50 s. It rebooted, and one coordinator reached the store only after the new pool had registered. Or its agent had been restarted during the outage.

**Cause.** A new coordinator expected only the live pools of its first roster that meant to stay. It dated them by the fleet's clock, which stands still in an outage.

**Fix.** [Every coordinator tells every loss](../every-coordinator-tells-every-loss.md).

**Cost.** See there.

**Test.** `a_pool_that_dies_early_in_an_outage_of_the_coordinators_is_dated_by_its_last_report`, `a_coordinator_whose_first_roster_has_a_hosts_next_pool_reports_the_lost_one` and `a_pool_that_only_other_coordinators_have_heard_is_reported_too`.
