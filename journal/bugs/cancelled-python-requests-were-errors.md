# A Python request that its server cancelled was an error

**Found by** a tester of the clients.

**How it showed.** With aiohttp's `handler_cancellation`, each client that left a healthy stream fired `failed`.

**Cause.** Any `BaseException` that ended an HTTP span passed for a worker's abort.

**Fix.** If the request's own task was cancelled, it fires `cancelled` before its response, and nothing after that, as in Node and Rust. A `CancelledError` from some other task is still a failure.

**Test.** `test_a_request_whose_server_cancels_it_has_not_failed`.

**Cost.** Python 3.10 does not say which task was cancelled, so there both count as the server's doing.
