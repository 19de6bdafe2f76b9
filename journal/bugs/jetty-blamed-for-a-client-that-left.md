# Jetty was blamed for an HTTP/2 client that had left

**Found by** `test_a_client_that_leaves_is_no_error`, once, on a busy machine. The request fired `failed` for its short body. On a calmer machine, 200 of 200 such requests fired nothing.

**Cause.** When an HTTP/2 connection ends, Jetty first stores a `ClosedChannelException` in each stream (`HTTP2Stream.onFailure`). Only then does it tell the request, with that cause wrapped in an `EofException`.
The plug-in knew a closed connection by `EOFException` alone. A handler that wrote and ended between the two steps seemed to have given up by itself.

**Fix.** The hook now goes by where a failure comes from. Any `IOException` with which the connection refuses an awaited write is a cut, so the answer no longer depends on which step comes first.

**Rejected.** Adding `ClosedChannelException` to the list would leave the same race for the plain `IOException` of a failed session. Counting every `IOException` in both hooks would clear a handler that fails with its callee's exception during a write.

**Test.** `test_a_write_that_fails_before_jetty_has_told_its_request_why_is_no_error` holds Jetty between the two steps, and failed each time before the fix.

**Also found.** The old test's client never left the bare servlet by choice: curl 7.88 applies `--max-filesize` only to an announced length. It downloaded at full speed for 120 s, which starved the tests beside it.
