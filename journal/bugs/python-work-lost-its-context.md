# Python work left its request's trace

**Found by** a tester of the clients.

**How it showed.** Traces were `complete` without a callee that was called from `gevent.spawn`, from a `ThreadPool`, or by urllib3 with forwarded headers. A `ProcessPoolExecutor` put a request's spans in an earlier one's trace.

**Cause.** No stock instrumentation passes the context to those. A forked worker keeps the one in which it was forked. urllib3 sent both `Traceparent` and `traceparent`, and the callee accepted neither.

**Fix.** `pools.py` passes OpenTelemetry's context, and no other variable. A worker process gets the submitting span's IDs. `inject` takes other spellings of its headers out of a dictionary.

**Tests.** `test_a_pools_work_is_in_the_trace_of_the_request_that_gave_it`, `test_a_greenlet_gets_its_requests_span_and_none_of_the_applications_variables`, `test_a_call_carries_no_second_traceparent`.

**Wrong guess.** That the span's IDs were enough for a worker process. Its work was then an entry with no trail, and the trace had needless gaps. It gets the visit too, as a forked child does:
`test_work_in_an_older_process_is_a_visit_under_its_requests`.

**A regression.** A tester of the fix started a queue's worker greenlet inside a request. It kept that context, so later requests' jobs went into the first trace and a failed job fired nothing.
A greenlet is now only lent its span, until the visit ends: `test_a_worker_greenlet_does_not_keep_the_request_that_started_it`, which failed without that.
Work that begins later is left out as before, since it cannot be told from a worker's.

**Cost.** Each job for a process carries its visit's beginning, with the resource. A worker must be able to import the plug-in.

**Later.** Work that cannot be told from a worker's is now [linked with its request](../detached-work.md).
