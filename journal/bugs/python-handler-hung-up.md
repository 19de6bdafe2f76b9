# A Python handler that closed its connection fired nothing

**Found by** a tester of the clients.

**How it showed.** An aiohttp or Tornado handler closed the connection before its response had ended. The client got an error, and the span had the status 200.

**Cause.** Both servers treat that like a client that has left.

**Fix.** Under Tornado, a stream that is closed from outside Tornado's own I/O fails the request that still owes a response. Under aiohttp, whose transports may be uvloop's and cannot be patched, a response that cannot be sent
fails its request unless the client left first. A client leaves by an error, or by an end of file that finds the transport open.

**Tests.** `test_an_aiohttp_handler_that_hangs_up_on_its_client_has_failed`, `test_a_tornado_handler_that_hangs_up_on_its_client_has_failed` and `test_an_aiohttp_request_under_tls_has_failed_only_if_its_handler_hung_up`.
Both servers were also run under their stock instrumentation, on asyncio and uvloop, with and without TLS, against clients that left by a FIN, a reset and a TLS alert.

**Cost.** A handler that writes a whole response to the raw transport and closes it has failed too, unless the request is a `CONNECT`.

**Still open.** Under TLS, uvloop reports no end of file, and calls back in the same way whichever side closed. Taking that for the server's doing would fire for every client that leaves. The context of the callback tells them apart on asyncio alone.
A handler that returns while its transport is still closing is seen, and one that returns later is not: `test_known_issue_a_handler_that_closes_a_tls_connection_under_uvloop_and_goes_on_has_failed`.
