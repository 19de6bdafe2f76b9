# A manual trigger waited twice after two deaths

**Found by** a tester who read the change that makes every trace wait for a new stock SDK. It is a regression from that change. **Fixed, unless the new leader has restarted since the trigger.**

**How it showed.** A coordinator and the leader of the fleet's group were killed together, 4.5 s after twelve manual triggers. Some were stored 10.5 to 11.7 s after their 202. With only the coordinator killed, all were in time.

**Cause.** A trigger's age was only in the leader's memory, so the next coordinator began the 5.4 s again.

**Ruled out.** The trigger has a wall-clock time, and the new leader could subtract that from its own. A clock that is ahead would then cut the wait short, and allow a false `complete` to save two seconds. The fleet's steady clock would do, but noting it for each trigger changes the stored state.

**Found again** by `.ci/upgrade`: 3 of 4,953 traces took 11.2 to 11.7 s. The load average of 114 was not the cause. All three were manual triggers through the API, and each was stored 5.8 s after a moment at which a store node was stopped and a coordinator killed.

**The check stays as it is.** Stopping its coordinators with SIGTERM was proposed. A helper who wrote neither the check nor that change turned it down: a coordinator and a quorum of the store were up at each of those moments, so the 10 s were promised.

**Fix.** Every replica notes on its own steady clock when it applied a trigger, and counts from there if it comes to lead. That is never more than the true age, and changes nothing stored. It counts at most 5 s, so that a trigger which waited out an outage of all coordinators keeps its time to wait for silent hosts.
The check then passed 8 runs of 8, on seeds 1 to 7. The longest wait was 7.6 to 8.5 s in seven. One run of seed 2 had 10.55 s, which the judge allowed. Its history was not kept, so the cause is unknown.

**Still open.** A node that restarts loses those notes, and can count only from its start.

**Tests.** `a_manual_trigger_keeps_its_age_when_the_fleets_leader_dies_with_its_coordinator`, `a_trace_that_is_taken_over_at_any_moment_does_not_begin_its_wait_again`, and `known_issue_a_manual_trigger_keeps_its_age_under_a_leader_that_has_restarted_since`.
