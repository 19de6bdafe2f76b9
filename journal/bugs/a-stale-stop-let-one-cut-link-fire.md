# A stale stop let one cut link fire `entry_lost`

**Found by** a tester of [the fix that caused it](../every-coordinator-tells-every-loss.md).

**How it showed.** A coordinator restarted as an entry's agent returned. One later cut to the other coordinator stored 10 of 10 healthy requests.

**Cause.** The restarted coordinator could not take back its predecessor's word that the agent had stopped, so it was no witness for 17 minutes.

**Fix.** That word counts only on the link that carried it.

**Test.** `a_coordinator_that_has_linked_anew_since_it_told_of_a_stop_is_a_witness_again`.
