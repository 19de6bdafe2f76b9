# Expired traces read `unknown` after a crash

**Found by** a tester of the operator's tools. With a retention of 8 s, 40 of 40 traces that read `expired` read `unknown` once all three nodes had been killed.

**Cause.** The index is saved every 30 s, and the log is its journal. With a shorter retention, a segment was deleted before the index had saved its keys.

**Fix.** A segment goes only when the saved index has passed it, and one that waits for that has the index saved at once. If the save fails, the segment goes anyway, since a full disk must be able to delete.

**Test.** `an_expired_trace_reads_expired_after_a_crash`, which failed without the fix.

**Cost.** At most one more save of the index for each deleted segment.
