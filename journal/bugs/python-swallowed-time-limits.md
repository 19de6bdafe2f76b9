# The Python plug-in swallowed the application's time limit

**Found by** a tester of the clients.

**How it showed.** With a deadline by `SIGALRM`, as Celery's `soft_time_limit` has, 40 of 300 requests ran on, against 1 with the stock SDK. Each also counted a loss, so the host's other traces were not `complete`.

**Cause.** A signal handler raises in whatever code is running. The hooks caught every `Exception` as their own.

**Fix.** An exception passes if a frame in its traceback has the frame before it as an argument, as a signal handler does. It counts no loss: the visit's own counts show what is missing.

**Wrong guess.** That raising it again was enough. The SDK catches every `Exception` of a span processor, so it crosses that code inside a `BaseException`.

**Test.** `test_a_time_limit_that_expires_in_a_hook_reaches_the_application`.

**Still open.** The hook that was cut is not finished, so its visit can stay short or open: `test_known_issue_a_time_limit_that_expires_as_a_span_ends_leaves_no_gap`. Hooks cannot safely run twice, and blocking
the signal in one thread does not stop Python from running the handler. An exception that another thread injects, or whose handler deletes its argument, is not recognised.
