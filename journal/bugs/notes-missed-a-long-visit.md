# Notes missed a visit that had long been running

**Cause.** A coordinator remembers a note for 77 s. A visit that ran for longer with no record was in no table, so a later request with its ID was `complete` without it.

**Fix.** An agent notes its running visits again every 30 s, and the coordinator files those in its past, so such a trace goes to every host. An agent of 0.7.0 does not, so it is sent whole rounds for undated traces.

**What failed.** The first draft sent them as ordinary notes. Those matched lingering watches, and pinned a stored trace again and again (slow seed 971000107).

**Tests.** `a_followed_trace_is_noted_again_while_a_visit_of_it_runs` and `notes_find_an_earlier_request_with_that_id_which_still_runs`.
