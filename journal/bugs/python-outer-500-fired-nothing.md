# A Python middleware's 500 fired nothing, in four ways

**Found by** a tester of the clients: 0 of 5 in each.

| The middleware | Cause | Fix |
| --- | --- | --- |
| got `CancelledError`, or returned unanswered | The boundary caught only `Exception`. | The request has failed if uvicorn's client still waits for its response. |
| raised in its WSGI body | The request ended as soon as it had a status. | It ends with any body that can fail and that nothing else watches. |
| hung in a fresh gunicorn worker | The link's thread began at the first span. | It begins at the first request. |

The watcher of bodies also closed a body twice if its client left.

**Tests.** Four in `plugins/python/tests/test_boundary.py`, from `test_an_asgi_request_that_a_middleware_gives_up_has_failed` on.
