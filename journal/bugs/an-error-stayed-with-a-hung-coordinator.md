# An error could stay with a hung coordinator past its 10 s

**Found by** an audit of changed tests. One had been given 13 s of silence before it checked that an error moved.

**How it showed.** Beside overloaded peers, an error waited up to 12 s for a silent coordinator, and an orphaned one always did.

**Cause.** That wait doubles with each move, so that [a failover does not collapse](../collapse-after-a-failover.md). It took no account of the time that the trace had left. Moves made while the trace was only slow counted too.

**Fix.** A wait that begins within 7 s of an error's trigger ends then, or after 1.5 s if that is later. Later waits double as before.

**Test.** `an_error_that_has_often_moved_leaves_a_hung_coordinator_seven_seconds_after_its_trigger` and `an_orphan_waits_for_its_origins_offer_only_while_the_next_coordinator_is_full`.

**Cost.** An error that an overloaded heir has not begun after 7 s is offered by its other hosts too, 5 s sooner than before.
