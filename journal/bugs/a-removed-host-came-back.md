# A removed host came back

**Found by** a tester.

**How it showed.** A host joined, died and was removed while one coordinator could not reach the store. That coordinator then registered it, and it was a gap in every later trace.

**Cause.** The coordinator took any pool that it had met and not registered for newer than the roster. By reading, a registration that was already on its way had the same effect.

**Fix.** A removal outranks each sign of life from before it. The store also drops a registration of a removed host from a coordinator whose roster is older than the removal.

**Cost.** A removed host that is alive may need one more sync to return.

**Test.** `a_host_that_was_removed_while_a_coordinator_was_cut_off_stays_removed` and `a_registration_that_was_held_up_does_not_undo_a_removal`.
