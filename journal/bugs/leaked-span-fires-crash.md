# A span that is never ended makes its request a crash (open)

**Found by** a tester of the clients.

**How it showed.** A failed Celery publish left its span open, and the request answered 200. When the idle process was stopped, 10 of 10
such requests were stored as `crash`.

**Cause.** A visit ends only when all its spans have.

**Fix, in part.** In Python a span that is freed without its end is recorded, with no duration, and leaves its visit. A request's own span is left open, so that it still fires. That costs one call of `__del__` for each span.
Celery's instrumentation keeps its span, so the plug-in ends that one when `send_task` raises: `test_a_celery_publish_that_raises_ends_its_span`.

**Still open.** Any other span that something still refers to looks like work that goes on after the response, and a stop that cuts such work short must fire. No fix is possible for those.
Node tells of a freed object only once it is gone, so each span would need a copy and a registration; that was not tried.

**Tests.** `test_a_span_that_is_dropped_without_its_end_is_recorded_and_ends_its_visit` and `test_known_issue_a_span_that_is_never_ended_does_not_keep_its_visit_open`, in `plugins/python/tests/test_visits.py`.
