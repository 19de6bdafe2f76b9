# A Python middleware's callee was missing from a `complete` trace

**Found by** a tester of the clients: 10 of 10 failures of an outer middleware or of Bottle were one span with no gap. A slow middleware's request was stored twice.

**Cause.** The span that the boundary adds is never current, so the request's work begins other traces, and nothing noted that.

**Fix.** The native module tells the boundary of each span and call that lies in no request's span. Any of those gives the added span a gap. A call also gives one to the instrumentation's span, which had the same flaw. If a request has both spans, the added one keeps only its time, with a link and a gap.

Making the added span current would give a whole trace. But the stock instrumentation would then make its request's span an internal child, and the application's exporters would get other spans than before.

**Cost.** An application whose outer middleware calls a service in every request has a gap in every trace, until the middleware lies inside the instrumentation.

**Tests.** `test_work_outside_the_requests_span_leaves_a_gap` and the next.
