# Python requests that failed outside their span fired nothing

**Found by** a tester of the clients.

**How it showed.** The client got a 500 or a broken answer, and nothing was stored.

| case | cause | fix |
| --- | --- | --- |
| Falcon cannot encode its media | the span has the earlier status | a 5xx given to `start_response` fails the request |
| The server refuses a header | it raises outside the span | what leaves a WSGI application or Django's handlers fails the request |
| A Flask teardown raises | the instrumentation's own teardown is skipped, so the span never ends | the same, and the plug-in ends the span |
| A chunk is no bytes | the server closes the body, as for a client that left | the last chunk's type is checked |
| An ASGI application returns in mid-body | nothing is raised | it fails unless its client has left |
| A Django view or `grpc.aio` handler is cancelled | any cancellation passed for a client that left | Django's disconnect is watched. gRPC fires `cancelled` if the handler's own task was cancelled, and otherwise `failed` |

**Wrong guess.** That a teardown raises after the span's end. The first test registered its functions in the order that made this so, and passed while the tester's script did not.

**Tests.** `plugins/python/tests/test_bodies.py`.

Later: [gRPC decoding and metadata](python-grpc-failed-outside-its-handler.md), and [handlers that hang up](python-handler-hung-up.md).
