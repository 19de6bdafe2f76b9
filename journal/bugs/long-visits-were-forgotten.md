# A long job's end or crash was never stored, and successes were stored as crashes

**Found by** a tester of agents and coordinators.

**How it showed.** After a plain restart of a busy agent, a flagged job's death fired nothing, and another's end was in no revision. The same happened to a job whose process had once dropped other requests'
records. And 50 requests whose Ends a full ring had dropped were stored as `crash` when the process later exited.

**Cause.** Recovery disarmed every visit older than the forgotten evictions, though a pinned trace keeps its End. A visit in doubt was forgotten after a horizon, and its trace's watch ended after one more.
A death fired before it asked whether the visit was in doubt.

**Fix.** Recovery leaves a pinned trace's visits armed. A pinned trace's visit that is given up stays in the table, and its End pins the trace again. A death fires `outcome_lost` for a visit in doubt.
That is still an error: a process that overflows its ring and then dies may well have crashed.

**Tests.** `a_pinned_visit_that_is_older_than_the_forgotten_evictions_still_runs_after_a_restart`, `the_end_of_a_stored_visit_is_offered_however_long_after_it_was_given_up`,
`a_death_after_dropped_records_does_not_fire_as_a_crash`.

**Visits whose Begin was gone.** A restart rebuilt open visits from the Begins in the pool. So it forgot a job that had outgrown its pin, as a tester of the fixes showed, and any unflagged stream or job that was older than the pool's history.
Their deaths fired nothing. A first fix kept four visits of pins that shed, which left the unflagged ones. The journal now keeps each visit of a process that is open at half the history, in a fortieth of its room. That costs one look-up for each End while it has any.
Test: `a_restart_remembers_an_unflagged_visit_whose_begin_was_evicted`. The room is bounded: `known_issue_a_restart_remembers_any_number_of_visits_whose_begins_were_evicted`.

**What is left.** The ring does not say which Ends it dropped, so such requests are still stored. A visit that was given up is not journalled, and a restart can forget it.
