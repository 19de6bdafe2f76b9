# A trigger after the upgrade erased an old trace's headline

**Found by** a tester of the operator's tools. After a manual trigger, 10 of 10 traces that 0.3.0 had stored lost their service,
operation and duration in searches, and were listed at the trigger's time.

**Cause.** A revision's headline is made from the digest in the skeleton of the one before. An older skeleton cannot be decoded, so
the digest began empty. Reading showed two more effects. The old revision's `crashed` and `evicted` gaps were dropped, which a second tester of those tools then showed. And
revision 2's skeleton takes the place of revision 1's in the chain, so revision 3 no longer knew that anything was unread.

**Fix.** Where a proof cannot be read, the stored headline stands, lengthened by any later work, and the stored gaps stay. New spans are added to the stored count. The gap
that tells of the unread proof is carried from revision to revision.

**A mistake.** The first fix lost that gap again in a revision that only raised the class, and its test showed that.

**Test.** `a_trace_stored_in_an_older_format_keeps_its_headline_and_its_gaps_in_every_later_revision`.

**Cost.** Late work does not change such a trace's cause or longest wait.
