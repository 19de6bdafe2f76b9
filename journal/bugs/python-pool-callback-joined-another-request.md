# A Python pool's callback was stored in another request's trace

**Found by** a tester of the clients.

**How it showed.** The callback of a second request's `apply_async` was in the first request's trace, and both were `complete`. A later task of the request that had forked a worker hung under the span of that fork, so the cause missed it.

**Cause.** A pool's own threads keep the context of the request that made the pool, and only the work was bound to its caller. A worker kept its own context whenever the trace was the same.

**Fix.** Callbacks of pools and futures, and the iterator of an `imap`, run in their caller's context. A worker keeps its context only for the same span.

**Tests.** In `plugins/python/tests/test_contexts.py`: `test_what_a_pools_own_threads_run_is_in_the_trace_of_the_request_that_gave_it`, `test_a_futures_callback_is_in_the_trace_of_the_request_that_added_it`,
`test_a_pools_work_is_under_the_span_that_gave_it_and_not_the_one_that_forked_its_worker`.
