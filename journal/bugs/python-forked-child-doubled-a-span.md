# A forked child's `sys.exit(0)` doubled its parent's span, and failed it

**Found by** a tester of the clients.

**How it showed.** 5 of 5 healthy jobs fired `failed`, and had one span ID twice.

**Cause.** The child unwound through the span that it had inherited, and recorded it under the same ID. Its `SystemExit` passed for an aborted job.

**Fix.** The child records a span of its own under the inherited one. Dropping it would lose a child's real failure, and a daemon's whole job. An exit with the status 0 does not fail it. In a process that began the span it still does, since gunicorn aborts requests that way.

**Test.** `test_a_forked_child_that_exits_through_its_parents_span_records_a_span_of_its_own` failed without the fix.
