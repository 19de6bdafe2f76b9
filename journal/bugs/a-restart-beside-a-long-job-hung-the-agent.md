# An agent that restarted beside a long job hung

**Found by** a tester. A stock job's trace had 200,000 spans in the pool when its agent restarted. The host fell silent, and 54 of 60 other requests' failures were never stored.

**Cause.** After a restart, each exported span is compared with the pool's earlier copies. The agent kept only the last trace that it had read, but an SDK exports spans as they end, so traces alternate. Each of the job's spans had all 200,000 decoded again.
The same tester saw a job of 900,000 client spans with no `Span.flags` stall its agent for 1.6 s at a time. Such spans wait for their ancestors, and the whole trace was read again every 250 ms.

**Fix.** A trace of more than 16 extents and spans is read once, into a sorted list of 16 bytes a span. A bounded cache was the first idea, but any bound brings the hang back for a job that passes it.
The ancestry of a trace of over 1,024 spans is kept while it is in use, and only its new extents are read. A walk up it takes at most 1,024 steps.

**Cost.** Up to 16 bytes for each span that the pool had at the restart, until those are evicted. About 60 bytes for each span of a large trace whose client spans wait.

**Tests.** `a_long_jobs_spans_among_others_after_a_restart` and `a_long_jobs_calls_that_may_be_a_proxys`.
