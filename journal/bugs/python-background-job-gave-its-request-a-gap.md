# A Python background job gave its request a gap

**Found by** a tester of the gap for an outer middleware's calls, before its release. A FastAPI background task made a call under a new root with a link, and 0 of 10 requests were `complete`.

**Cause.** Any call in another trace counted as lost work, between the end of the request's span and that of the server's request.

**Fix.** A root that starts while a span of the request's is current has left that context on purpose, so its calls leave no gap. An outer middleware has no such span. Going by links would have missed a new root with none, which in the handler itself leaves no gap.

**Cost.** A request remembers its newest 256 such traces. A call in an older one leaves the gap.

**Test.** `test_a_root_span_after_the_requests_end_leaves_a_gap_unless_it_has_left_its_context_on_purpose`.
