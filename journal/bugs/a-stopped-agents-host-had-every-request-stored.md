# A stopped agent's host had every request stored

**Found by** a tester of [the fix that caused it](../every-coordinator-tells-every-loss.md).

**How it showed.** An entry's agent was stopped, its application served on, and the coordinators restarted. At each lull, all healthy requests since the stop fired `entry_lost`: 461 of 461.

**Cause.** New coordinators reported the pool in case its machine had died unheard, and agents took each later call for a sign of a later death.

**Fix.** The report says that the agent had stopped. A later call ends such a report.

**Test.** `a_stopped_agents_pool_fires_nothing_once_it_has_called_after_the_report` and `a_new_coordinator_says_that_a_pool_which_it_reports_had_stopped`.
