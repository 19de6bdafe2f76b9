# Leads that were followed and left

Testers of the fixes listed these without having shown them.

**Hypercorn fires an error when a client leaves.** It was tried 48 ways: Hypercorn and uvicorn, with no, one or two FastAPI middlewares, four kinds of response, and a client that closes or resets.
Four fire, all on Hypercorn with a middleware and a stream that has a `Content-Length`. The middleware ends the body early, and Hypercorn raises `LocalProtocolError` into the application for that and logs it.
The stock instrumentation then marks the span as failed. Swallowing the exception would change the application. The plug-in now records that span without the error status, and exporters get it unchanged:
`test_an_asgi_server_that_refuses_a_short_body_fails_its_request_unless_the_client_has_left`.

**`kinds` counts a trace after one of its revisions was lost.** This was read and not run. A row is passed over if its own revision or the trace's first is void. With only a revision in between void, the trace is counted under its latest kind.
Its first revision can still be read, and the answer says that the shard may have lost something.

**A caught error is blamed for an Express handler's own.** This was read and not run. If a handler catches a failed query late in its request and then answers 500 for another reason that no span records, the spans are those of a query that failed the request. Nothing in the trace tells them apart.
