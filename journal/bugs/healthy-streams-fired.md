# Healthy streams fired `still_open` and `crash`

**Found by** a tester of the clients.

**How it showed.** An event stream of Tornado or aiohttp, and a WebSocket of those or FastAPI, was stored as hung after 30 s. A Node gRPC stream that its client left stayed `running`, fired `still_open`, and
fired `crash` at an orderly exit.

**Cause.** The Python plug-in knew a begun response by the status on its span, which these frameworks set at the end. Node's instrumentation ends a stream's span on `finish` or an error, and a cancelled stream has neither.

**Fix.** Python notes Tornado's `flush`, aiohttp's `prepare` and ASGI's `websocket.accept`. Node ends the span with the code `CANCELLED` when the call closes, and fires `cancelled` if no message had been sent.
A tester of that fix found the same for a unary call whose handler stops without an answer, and that a stream's error after its end fired nothing. A unary handler now gets 5 s to answer, and a later error fails the request by one more span.
The application's exporters get such a span as cancelled. Test: `a gRPC … that its client leaves ends, and still fails if its handler does`.

**Tests.** `test_a_stream_of_tornado_or_aiohttp_is_marked_once_it_has_begun`, `test_an_asgi_websocket_is_marked_once_it_is_accepted`, and `a gRPC stream that its client leaves ends as …`.

**Rust.** The same tester found that a download fired `still_open` if its body never had to wait, since only a wait announced a response. A part that is sent a second after the first now does too.
A body that ended before its `Content-Length` fired nothing, and now fails its request. That costs a reading of the clock for each part but the last, until the response is announced.
Tests: `a_download_that_its_client_reads_slowly_shows_that_it_has_begun`, `a_body_that_ends_before_its_length_fails_its_request`.
A tester of the fix found both again: a body of known size that is shorter than its header, and a download whose client pauses within its first second. Every body is now measured, and 128 KiB announce a response too:
`a_whole_body_that_is_shorter_than_its_length_fails_its_request`, `a_download_that_its_client_pauses_at_once_shows_that_it_has_begun`.
