# Late work waited for as long as an overload lasted

**Found by** a review of the design. Each case then failed in a test.

**How it showed.** While errors always waited, a stored trace got neither its late visit nor the search that follows a slow commit, and stayed `complete`. A coordinator that stopped left those searches undone.

**Cause.** Three queues had no turn for their last entry. The backlog served errors and fresh traces first. Searches got no room while any trace queued, and shared a bound with the harmless revisits, past which they were dropped unseen. The agent's window offered late work after every newer trigger.

**Fix.** A twentieth of the traces that begin, and one in two seconds at a standstill, are the oldest trace and the oldest late work in turn. Searches have the share that an overload spares for revisits, a bound of their own and a counter, and a clean stop waits for them. One offer in twenty that waits for the window is the oldest of its rank.

A tester of this fix found that late work paid for its turn as a [large slow trace](large-slow-traces-made-errors-late.md) does: 2 of 40 late visits were stored in a minute. Late work now counts as one trace, and a heavy trace's debt holds up only the oldest flagged trace (`the_size_of_earlier_slow_traces_costs_late_work_no_turn`).

**Cost.** Up to a twentieth of an overload's capacity goes to traces that are late already, and as much to searches.

**Test.** `late_work_is_stored_while_errors_always_wait`, `a_trace_that_was_slow_to_commit_is_searched_again_while_errors_always_wait`, `a_coordinator_that_stops_first_searches_the_traces_that_may_be_wrongly_complete` and `late_work_gets_a_turn_in_a_window_that_newer_triggers_keep_full`.
