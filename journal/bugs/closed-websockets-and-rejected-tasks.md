# A WebSocket that was closed with 1011, and a rejected Celery task, fired nothing

**Found by** a tester of the clients.

**How it showed.** Nothing was stored for such a close under ASGI, Tornado or aiohttp, nor for a task that raised `Reject` or that its worker did not know.

**Cause.** The stock spans have no status for a close or a `Reject`. A worker discards an unknown or undecodable task before any span begins.

**Fix.** Python hooks each framework's close, and fails the connection's own span for 1011, 1013 and 1014, unless the client had left. A `Reject` fails its task unless it requeues, which is a retry.
A discarded task that has a `traceparent` gets a failed consumer span. Node and Rust have no span that lasts as long as a served WebSocket.

**Tests.** `test_a_websocket_that_is_closed_with_an_internal_error_has_failed`, and `plugins/python/tests/test_tasks.py`.

**Cost.** The application's exporters also get the span of a discarded task. The tests install Celery.
