# A trace whose first span came after revision 1 was searched out of order

**Found by** the history check, in profiles with lost pools or evictions. Revision 1 had no span, and a later one began at a visit from a few seconds after it.

**Cause.** A start more than a second after the *first* commit was taken for a wrong clock, and replaced by 10 s before that commit.

**Fix.** A start is compared with the commit of its own revision.

**Test.** `a_trace_whose_first_span_began_after_its_first_revision_is_found_at_that_time`.

**Cost.** A trace from an unmeasured clock that is ahead can move to its own time, in a revision that is stored after that time.
