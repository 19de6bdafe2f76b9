# A Python request that its server cancelled was an error

**Found by** a tester of the clients.

**How it showed.** With aiohttp's `handler_cancellation`, each client that left a healthy stream fired `failed`.

**Cause.** Any `BaseException` that ended an HTTP span passed for a worker's abort.

**Fix.** A request that is cancelled after its client has left fires `cancelled` before its response, and nothing after that, as in Node and Rust. ASGI tells of the client by a disconnect message,
and aiohttp by a connection that the server did not close itself.

**Wrong guess.** That any cancellation of the request's own task means that its client has left. A tester of the fix showed that a deadline or a stopping server then broke off a stream, and nothing fired.

**Test.** `test_a_request_that_is_cancelled_has_failed_unless_its_client_has_left`.

**Cost.** An ASGI server that cancels an application which has not read the disconnect makes that request an error.
