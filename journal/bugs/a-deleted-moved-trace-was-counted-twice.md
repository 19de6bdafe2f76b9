# A deleted trace that had moved was counted twice

**How it showed.** A tester deleted ten moved traces and triggered each again. The ledger counted twenty as stored.

**Cause.** A deleted trace's moved seals are erased, so it has no prior, and its next seal is a first one.

**Fix.** The ledger leaves out a first seal of a deleted trace that a part already lists. Its trigger then counts as merged.

**What is left.** A trace that was deleted before its move is in no part, and still counts twice. Its mark alone does not tell it from one that was deleted while it was pending, which must count once.

**Test.** `a_moved_trace_that_is_deleted_and_triggered_again_counts_as_stored_once`.
