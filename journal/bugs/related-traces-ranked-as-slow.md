# Related traces took the room of slow ones

**Found by** reading. The manual ranks them below `slow`, but only the coordinator's queue and the host that fired did so.

**Fix.** They get a quarter of the budget for holds, where slow traces get half. A host that is asked for one pins it only while half of its room is free.

That left their pins in place while slow traces were refused, and a refusal as a related trace also turned away the trace's own slow trigger for 15 s. Pins, holds,
turns on a link and the memory of refusals now go by one `Rank`, which has related traces below slow ones.

**Tests.** `related_traces_leave_holds_for_slow_ones`, `a_host_with_little_room_gives_no_pin_to_a_related_trace`, `slow_traces_take_the_pins_of_related_ones_before_any_is_refused`
and `a_trace_that_was_refused_as_a_related_one_is_taken_as_a_slow_one`.

**Still open.** Roll calls, seals and the ledger know only three classes, so a roll call's pin and a full store treat a related trace as slow. A fourth class would change
the pack's format, and was not tried. See `known_issue_a_related_trace_is_stored_below_a_slow_one`.
