# Errors were refused as readily as slow traces

**Found by** a tester of a changing fleet.

**How it showed.** In a storm of slow traces with a 5 s stall of the store, 25% of errors and 29% of slow traces were refused. All the errors would have fitted in a tenth of `--max-traces`.

**Cause.** An error could displace only a trace that was waiting. Half of the room was meant to stay for those, but settling traces did not count against that half. So begun slow traces filled it all, the queue was empty, and admission refused by the ID's hash alone.
Reading the code showed a second way: in a queue of errors only, one of a rare kind displaced another error before the errors' fourfold room was tried.

**Fix.** One rule: no error is refused for want of room that a lower trace holds. An error takes the place of a lower trace that waits, and those that have begun do not count against it. No more than `--max-traces` have begun at once.
A reserve for errors was rejected: it would refuse slow traces sooner, and errors past the reserve would again lose to them.

**Test.** `errors_are_refused_only_once_they_fill_the_room_themselves_though_slow_traces_have_begun_in_all_of_it` and `a_rare_error_takes_no_other_errors_place_while_errors_have_further_room`.

**Cost.** Up to `--max-traces` errors can wait beside as many begun slow traces. A waiting trace has no spans in memory.
