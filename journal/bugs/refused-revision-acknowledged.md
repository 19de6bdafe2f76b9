# A refused revision was acknowledged as stored

**Found by** a review, with a new check in the simulator: 3 of 1,500 seeds ended with a trace of a lower class than a trigger that had fired.

**Cause.** When a later revision was refused, its hosts were told `Stored` with the new class. So an error trigger on a slow trace counted
as merged, and the trace stayed `slow`. A revisit that was refused, or that met a seal in flight, was forgotten too.

**Fix.** The answer is `Later` unless the stored revision has the class, and the agent offers again after 2 s. A revisit that ends with no
verdict stored is queued again.

**Tests.** `an_error_is_not_acknowledged_by_a_slow_trace_whose_revision_was_refused`, `a_revisit_whose_revision_was_refused_is_made_again`,
`a_trigger_whose_revision_was_put_off_is_offered_again_after_a_wait`, and the simulator's `ClassLost`.

**Cost.** While the store is full for errors too, such a trigger stays pending and keeps its pins.
