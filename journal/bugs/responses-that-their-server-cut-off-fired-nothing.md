# Responses that their server cut off or made up fired nothing

**Found by** a tester of the clients.

**How it showed.** The client got a 500 or a short body, and nothing was stored or counted.

| case | cause | fix | test |
| --- | --- | --- | --- |
| An ASGI application returns with no response | a response counted as unfinished only once it had begun | it does from the request's start | `test_an_asgi_application_that_answers_nothing_has_failed_unless_its_client_has_left` |
| gunicorn's timeout comes while it writes a body | `SystemExit` is raised in the server's code, which closes the body as for a client that left | a `SystemExit` in one of gunicorn's writes fails the request | `test_a_response_has_failed_if_gunicorn_is_aborted_while_it_sends` |
| A Tornado handler raises after `finish()` | its span has ended | the exception fails the request, as under ASGI | `test_a_tornado_handler_that_raises_after_its_response_has_failed` |
| A Node server destroys the socket after `end()` | an ended response counted as sent | it counts so only if its bytes had reached the kernel before the socket was destroyed | "a response that the server cuts off after its end has failed" |

**HTTPS.** The first Node fix was [undone for HTTPS](plug-in-fixes-that-put-work-in-the-wrong-trace.md), where it failed whole responses. The plug-in now reads two queues as the socket is destroyed: the TCP handle's beneath TLS, and
the stream's above it. On Node 20, over 7 sizes from 5 bytes to 20 MB, 4 ways of writing and 4 moments of destroying, it agreed with the client in 112 of 112 cases, 28 of them cut.

**Rejected.** Looking for the exception when a WSGI body is closed: a list or a file is not wrapped. Node's write callback: it gets no error when its socket is destroyed.

**Wrong guesses.** That the worker's `handle_request` is the place to catch the abort. Once the head is sent, gunicorn raises `StopIteration` instead, and first lingers on the socket for long enough to be killed. Two tests passed while the tester's script failed.
That the Node fix took a client that left for a failure. The test's own `server.close()` had cut the response off first, as it does to any that has ended and is still being sent.
