# A manual trigger waited twice after two deaths

**Found by** a tester who read the change that makes every trace wait for a new stock SDK. It is a regression from that change. **Not fixed.**

**How it showed.** A coordinator and the leader of the fleet's group were killed together, 4.5 s after twelve manual triggers. Some were stored 10.5 to 11.7 s after their 202. With only the coordinator killed, all were in time.

**Cause.** A trigger's age is only in the leader's memory, so the next coordinator began the 5.4 s again.

**Ruled out.** The trigger has a wall-clock time, and the new leader could subtract that from its own. A clock that is ahead would then cut the wait short, and allow a false `complete` to save two seconds. The fleet's steady clock would do, but noting it for each trigger changes the stored state.

**Test.** `known_issue_a_manual_trigger_keeps_its_age_when_the_fleets_leader_dies_with_its_coordinator`.
