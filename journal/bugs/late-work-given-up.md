# Agents gave up late work

**Found by** the simulator (6 of a million seeds), with the causes from a review; the third by a tester of the whole cluster.

| How | Cause | Fix |
| --- | --- | --- |
| Seed 73009541, harsh | A coordinator stored the trace, restarted, and refused a second trigger without reading the store. The agent kept late work only if another coordinator had called the roll, and knew them by name. | It also keeps it when the refused collection had taken nothing. |
| Seed 83012644 | Late work found no room for its pin and was evicted. The revision said "nothing known to be missing". | The agent remembers when an unstored record came. If nothing as old is left, its offer says so, and the gap is `evicted`. |
| A commit that took 42 s | Another coordinator called the trace unflagged for 31 s, and the agent ended the pin. | After a commit of over 10 s the roll is called again. |

**Tests.** `late_work_stays_pinned_when_a_restarted_coordinator_refuses_a_trigger_without_reading_the_store`,
`late_work_that_is_evicted_for_want_of_a_pin_is_offered_as_lost`, `late_work_that_was_evicted_before_it_could_be_pinned_is_a_known_loss` and
`work_that_hosts_gave_up_while_the_first_revision_took_long_to_commit_is_looked_for_again`.

**Cost.** After a store outage, each trace that was in flight is read and rolled once more.
