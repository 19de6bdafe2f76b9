# Late work that gave way to errors was forgotten

**Found by** a tester of the limits. The last two cases were found by reading.

**How it showed.** The store was out, errors filled a host's pins, and one coordinator restarted. 93 of 200 traces stayed `complete` without that host's late visit.

**Cause.** A pin that was given up was put off only while the table of watches had its trace. A hold that lapsed, and the refusal of a stale trigger, trusted the same table. Work that had been put off was also lost if the agent restarted or that list overflowed after the watch: the agent asked for last looks, but only a watch that was still running got one.

**Fix.** Every end of a pin asks `Pin::owes_late_work`. The watches that a host has kept open for late work get another look when its agent has restarted. A full list has a second share for work that no last look would find, and past that counts a dropped record. Work that was put off is pinned again oldest first.

**Cost.** One more look at those rounds after a restart of an agent that had late work waiting.

**Test.** `late_work_that_gives_way_to_errors_after_its_watch_is_offered_once_there_is_room`, `late_work_outlasts_a_hold_that_came_after_its_watch`, `late_work_outlasts_a_trigger_that_its_coordinators_window_kept_out` and `late_work_that_an_agent_forgets_in_a_restart_after_its_watch_is_looked_for`.
