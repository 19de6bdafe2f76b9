# A span that is never ended makes its request a crash (open)

**Found by** a tester of the clients.

**How it showed.** A failed Celery publish left its span open, and the request answered 200. When the idle process was stopped, 10 of 10
such requests were stored as `crash`.

**Cause.** A visit ends only when all its spans have.

**Fix.** None yet. A span that is never ended looks like work that goes on after the response, and a stop that cuts such work short must
fire. Giving up a span when it is garbage would tell some of them apart, and has not been tried.

**Tests.** `test_known_issue_a_span_that_is_never_ended_does_not_keep_its_visit_open` in `plugins/python/tests/test_visits.py`.
