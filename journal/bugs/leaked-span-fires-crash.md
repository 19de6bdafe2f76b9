# A span that is never ended makes its request a crash

**Found by** a tester of the clients.

**How it showed.** A failed Celery publish left its span open, and the request answered 200. When the idle process was stopped, 10 of 10
such requests were stored as `crash`.

**Cause.** A visit ends only when all its spans have.

**Fix, in part.** The plug-in ends Celery's span when `send_task` raises: `test_a_celery_publish_that_raises_ends_its_span`.

**Tried, and undone.** Python recorded a span that was freed without its end, from `__del__`. A tester of the fix found two harms. The collector finalizes a cycle in any order, so a span was taken just before
its generator ended it, and the application's own exporter got 0 of 10. And a collection inside a write took the visits' lock after the spool's, which deadlocked the application.
A collected generator could do that already, so the two are now one lock. Tests: `test_a_span_that_a_collected_generator_ends_reaches_the_applications_exporter`,
`test_a_span_that_the_collector_ends_inside_a_write_deadlocks_no_thread`.

**Fix, for a span that has been freed.** The plug-in keeps a sketch of each open span inside a request, and records that once the span is gone. Node learns of this from a `FinalizationRegistry`, and also
records all sketches when its event loop has run dry. In Python none of this runs in the application's threads: the link's thread reads each sketch's reference count. A weak reference would not do, since it dies
before the collector runs a generator that still ends the span. A request's own span is left open, so that a dropped request still fires `still_open`.
Tests: `test_a_span_that_is_dropped_unended…` and `test_a_span_that_the_collector_is_about_to_end…` in Python, `a span that is never ended…` in Node.

**Cost.** One more small object for each such span. A sketch has the span's first name, and no status or links.

**Fix, for a span that Python still holds.** If visits are open at an orderly exit, the plug-in reads the heap. An open span that is in no context, closure, coroutine or other thread's variable is recorded as unended.
Any other is work that the exit cuts short, and still fires. Doing this at the provider's shutdown would be too soon, since a server may go on after that. The cost is one pass over the heap in such an exit.
Test: `test_a_span_that_is_held_and_never_ended_makes_no_crash_of_an_exit`, with both sides.

**Node cannot tell,** after `process.exit`. One process keeps a span in a map for ever, and another keeps it there until a socket's callback ends it. Both have the same spans, handles and timers at the exit, and
Node cannot show what a closure holds, short of a heap snapshot. The second must fire. Test: `a_span_that_is_held_and_never_ended_makes_no_crash_of_an_exit`.

**Since then** both are recorded as unended and fire `aborted`, if the code is 0: see [Node's boundary](../node-reports-who-ended-a-response.md).
