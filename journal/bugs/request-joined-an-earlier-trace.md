# Requests to uvicorn joined an earlier request's trace

**Found by** a tester of the clients.

**How it showed.** After one POST of 300 kB, the next nine requests on that connection landed in its trace. Their own traces were `complete`
without their callee.

**Cause.** uvicorn resumes reading in the context of the request that paused it. The stock instrumentation ignores a request's headers
whenever any span is current.

**Fix.** The plug-in wraps the function that starts a server's span. It clears the context if the current span's request has ended, or if
the headers name another caller. One request through two instrumented layers stays one visit.

**Tests.** `test_a_request_that_finds_an_earlier_one_current_has_its_own_trace` in `plugins/python/tests/test_servers.py`.

**Cost.** The application's own exporters see the corrected parents too.
