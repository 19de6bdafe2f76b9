# Reads of small traces got 503 as "large answers"

**Found by** the history check. After faults had given most traces several revisions, 106 reads in one run were refused by healthy nodes.

**Cause.** A read reserved 3 MiB for each of up to three earlier revisions, whatever their size. So about 28 reads filled the budget, 64 more could wait, and the rest were refused.

**Fix.** Where a trace has no chunks, the reservation follows its number of spans. An entry that proves larger renews it, as before.

**Test.** `many_readers_of_a_small_trace_with_several_revisions_are_served_at_once`.
