# A digest forgot callees across revisions, and gave an inexact wait as exact

**The cause stopped at a call** whose callee was one of hundreds that had failed before an earlier revision. The merger kept such pieces in memory, and a revision did not store them.
They are now part of the digest, and are stored with it once a reduction has dropped one. That is about 150 bytes for each failed callee, and nothing for other traces.
A filter of the dropped callees' parents would have been smaller, but could only have said that the cause was in doubt.
Past 4 MiB of them, or where an agent's own reduction dropped one, the cause is marked `approximate`.

Revisions of 40 pieces each never made a trace count as large, since that went by the bytes that were read at once. More than eight failed callees without a caller now do.

**The wait was too long** by up to one window of children, when a late child overlapped windows that a reduction had joined. It cannot be exact in bounded space: the late child may begin anywhere,
so the exact answer needs every child's times. Each window now carries how much more of it may be busy, and the API gives the wait's lower bound.
The bound is loose after a repeat, which cannot be told from new children in the same window. A window's whole idle time would have needed no new field, and was rejected on paper: it is most of the wait.

**Tests.** `the_cause_is_followed_into_one_of_a_thousand_failed_callees_of_an_earlier_revision`, `a_cause_that_stops_at_a_call_whose_callee_was_forgotten_says_so`,
and `the_true_wait_is_within_its_bounds_however_the_children_overlap_and_arrive`.
