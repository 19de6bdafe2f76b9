# A Python handler that closed its connection fired nothing

**Found by** a tester of the clients.

**How it showed.** An aiohttp or Tornado handler closed the connection before its response had ended. The client got an error, and the span had the status 200.

**Cause.** Both servers treat that like a client that has left.

**Fix.** Under Tornado, a stream that is closed from outside Tornado's own I/O fails the request that still owes a response. Under aiohttp, whose transports may be uvloop's and cannot be patched, a response that cannot be sent
fails its request unless the client left first. A client leaves by an error, or by an end of file that finds the transport open.

**Tests.** `test_an_aiohttp_handler_that_hangs_up_on_its_client_has_failed`, `test_a_tornado_handler_that_hangs_up_on_its_client_has_failed` and `test_an_aiohttp_request_under_tls_has_failed_only_if_its_handler_hung_up`.
Both servers were also run under their stock instrumentation, on asyncio and uvloop, with and without TLS, against clients that left by a FIN, a reset and a TLS alert.

**Cost.** A handler that writes a whole response to the raw transport and closes it has failed too, unless the request is a `CONNECT`.

**Under TLS on uvloop.** That loop reports no end of file, and calls back in the same way whichever side closed, so a handler that closed and returned later fired nothing. There `request.transport` is now a proxy that notes
`close` and `abort`. The test has a stand-in transport. Real uvloop was run once: both ways of closing failed, and none of six cases did in which the client left first by a FIN, a reset or a TLS alert.
That missed a handler that closed through `request.protocol.transport`, or from another task. The protocol itself now holds the proxy while a request runs:
`test_an_aiohttp_request_under_tls_has_failed_if_another_task_closes_its_protocols_transport`.
