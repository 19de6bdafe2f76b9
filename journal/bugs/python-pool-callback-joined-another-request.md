# A Python pool's callback was stored in another request's trace

**Found by** a tester of the clients.

**How it showed.** The callback of a second request's `apply_async` was in the first request's trace, and both were `complete`. A later task of the request that had forked a worker hung under the span of that fork, so the cause missed it.

**Cause.** A pool's own threads keep the context of the request that made the pool, and only the work was bound to its caller. A worker kept its own context whenever the trace was the same.

**Fix.** The iterator of an `imap` runs in its caller's context. Callbacks of pools and futures run in none, unless the request that added them calls them. [The first fix](plug-in-fixes-that-put-work-in-the-wrong-trace.md) gave them their caller's. A worker keeps its context only for the same span.

**Tests.** In `plugins/python/tests/test_contexts.py`: `test_a_pools_callback_is_in_no_other_requests_trace`, `test_an_imaps_items_are_read_in_the_trace_of_the_request_that_gave_them`,
`test_a_futures_callback_is_in_a_trace_only_if_the_request_that_added_it_calls_it`,
`test_a_pools_work_is_under_the_span_that_gave_it_and_not_the_one_that_forked_its_worker`.
