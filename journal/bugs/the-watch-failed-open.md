# The watch failed open

**Found by** the tester of the core, on 0.6.0: a host joined, took retries and left cleanly while one coordinator could not hear it. That coordinator's traces stayed `complete`, even after the cut had healed.
Reading for the same mistake found the other rows.

**Cause.** A host's gap needed a known loss. Wherever nothing was known, the host passed for having kept the watch.

**Fix.** A round's traces now get the gap of each host that is not shown to have kept it (`fleet/unkept.rs`, and `inherited/goodbyes.rs` for an heir).

| The host | Had been taken to be | Test |
| --- | --- | --- |
| said goodbye to other coordinators only | Clean | `a_host_whose_goodbye_was_not_heard_has_not_kept_the_watch` |
| did so, and came back with a new pool | Clean | `a_pool_whose_goodbye_was_not_heard_is_in_doubt_though_another_has_followed_it` |
| said goodbye before it had answered the last minute's rounds | Watching them | `a_host_that_leaves_before_it_has_answered_the_watched_rounds_is_judged_by_its_goodbye` |
| rebooted, and was removed before its new pool had answered | Listed in those seals already | `a_rebooted_host_that_is_removed_before_it_has_answered_is_in_doubt` |
| reported through other coordinators, and so never expired | About to answer, even when the log dropped its rounds | `a_host_that_only_other_coordinators_hear_is_in_doubt_until_it_has_answered` |
| did so, and its sealer then died | Dealt with by that sealer | `an_heir_is_told_of_the_hosts_that_only_the_dead_could_not_hear` |
| still had late work to store as the watch ended, as in an overload, and then rebooted | Done with the watch | `a_pool_that_is_lost_after_the_watch_is_in_doubt_if_it_still_had_late_work_to_store`, `a_host_tells_of_its_late_work_until_that_is_stored` |

**An heir** has often not heard a goodbye, since it started later. Doubting each would give a minute of traces a gap whenever a deploy met a scale-down. So a coordinator that finds a goodbye clean tells the store, and an heir
doubts only the seals of the others (`an_heir_doubts_a_goodbye_from_before_its_start_unless_the_dead_had_settled_it`). The leader's memory was the first place thought of, but a restart of the whole cluster loses that, just when agents leave.

**A wrong guess.** The agent first told late work from other pins by its table of watches. The new test showed that the watch has expired by the time that it matters. The same check had let a host say goodbye with such work.

A quiet coordinator at first never heard that such work had been stored, and doubted its traces at the host's next reboot, however late. It now sends an empty round every 5 s until then (`a_quiet_coordinator_learns_that_a_host_has_stored_its_late_work`).
Repeating the old round instead was tried first. That pinned a refused trace again each time, for ever, as six of the simulator's seeds showed.

**Cost.** A coordinator that misses a goodbye gives its last minute's traces an `unverified` gap, though the host probably had nothing. Each answer to a roll call has one more field.
