# Related traces took the room of slow ones

**Found by** reading. The manual ranks them below `slow`, but only the coordinator's queue and the host that fired did so.

**Fix.** They get a quarter of the budget for holds, where slow traces get half. A host that is asked for one pins it only while half of its room is free.

**Tests.** `related_traces_leave_holds_for_slow_ones` and `a_host_with_little_room_gives_no_pin_to_a_related_trace`.

**Still open.** Roll calls, seals and the ledger know only three classes, so a roll call's pin and a full store treat a related trace as slow. A fourth class would change
the pack's format, and was not tried. See `known_issue_a_related_trace_is_stored_below_a_slow_one`.
