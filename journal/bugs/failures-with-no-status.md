# Failed requests fired nothing, because their spans had no status

**Found by** two testers of the clients.

**How it showed.** Nothing was stored or counted for a gunicorn timeout, a Celery time limit, a `CancelledError`, a gRPC handler that
raises, a Flask body that raises, a Node response that the server broke off, or a Node request whose client gave up.

**Cause.** The plug-ins relied on the stock span's status. Python's SDK sets none for a `BaseException`, its gRPC server none at all, and
Flask's span ends before the body is made. Node reports 200 for any response that closes.

**Fix.** Python looks at the exception that is unwinding as a request's span ends. It cannot take just any: Starlette sends a 404 from
inside an `except`. A Flask body that raises adds one failed span. Node looks at who closed an unfinished response: the server's doing is a
failure, and a client's before the head is `cancelled`. Only the agent's copy of the span is changed.

A later tester found two more. Django's middleware ends no span when a worker is aborted or a client leaves, so the plug-in ends it. Node took the server's own `socket.end()` for
its client's leaving, so it notes which side ended first.

**Tests.** `test_a_django_request_that_is_cancelled_or_aborted_ends`, `test_a_request_that_is_aborted…`, `test_a_body_that_raises…` and `test_a_grpc_handler_that_raises…` in
`plugins/python/tests`; `a response is recorded as…` in `plugins/node/test`; `a_request_whose_client_gave_up_fires_as_slow` in the agent.

A response that cannot be encoded has [its own entry](grpc-response-could-not-be-encoded.md).

So have [WebSockets and Celery's tasks](closed-websockets-and-rejected-tasks.md).
