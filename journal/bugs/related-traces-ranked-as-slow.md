# Related traces took the room of slow ones

**Found by** reading. The manual ranks them below `slow`, but only the coordinator's queue and the host that fired did so.

**Fix.** They get a quarter of the budget for holds, where slow traces get half. A host that is asked for one pins it only while half of its room is free.

That left their pins in place while slow traces were refused, and a refusal as a related trace also turned away the trace's own slow trigger for 15 s. Pins, holds,
turns on a link and the memory of refusals now go by one `Rank`, which has related traces below slow ones.

**Tests.** `related_traces_leave_holds_for_slow_ones`, `a_host_with_little_room_gives_no_pin_to_a_related_trace`, `slow_traces_take_the_pins_of_related_ones_before_any_is_refused`
and `a_trace_that_was_refused_as_a_related_one_is_taken_as_a_slow_one`.

**The store.** A fourth class would have changed the pack's format. Instead the coordinator's client refuses a first revision that has only related triggers, once most of the shard's disks
are past 75%. `a_filling_disk_refuses_related_traces_while_it_still_takes_slow_ones` replaces a test that asked for that class. The chunks of a large related trace are still written before its seal is refused.

That fix first refused a slow trace that 32 related triggers had named before its own fired, as a tester of the store showed: the seal had no room to list it. An agent likewise merged it into a related one.
Both now go by rank. Tests: `a_traces_own_slow_trigger_is_listed_however_many_related_ones_came_first` and `a_traces_own_slow_trigger_is_not_merged_into_related_ones`.
