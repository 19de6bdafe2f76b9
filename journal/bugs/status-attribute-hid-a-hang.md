# An application's own span hid a hung request

**Found by** a tester of the clients.

**How it showed.** A Flask handler noted a carrier's `http.status_code` on a span of its own, and then hung. `still_open` fired for 0 of 3 such requests.

**Cause.** Any ended internal span with an HTTP status passed for the beginning of the response, which makes an open request a healthy stream.

**Fix.** The span must also be named as ASGI's are. The tower layer and both plug-ins already call theirs `http send`.

**Test.** `a_request_that_has_begun_its_response_is_a_stream_and_has_not_hung` has a third request, which failed without the fix.

**Cost.** An application that marked its streams with a span of another name has to rename it.
