# Jetty was blamed for an HTTP/2 client that had left

**Found by** `test_a_client_that_leaves_is_no_error`, once, on a busy machine. The request fired `failed` for its short body. On a calmer machine, 200 of 200 such requests fired nothing.

**Cause.** When an HTTP/2 connection ends, Jetty first stores a `ClosedChannelException` in each stream (`HTTP2Stream.onFailure`). Only then does it tell the request, with that cause wrapped in an `EofException`.
The plug-in knew a closed connection by `EOFException` alone. A handler that wrote and ended between the two steps seemed to have given up by itself.

**Fix.** The hook now goes by where a failure comes from. Any `IOException` with which the connection refuses an awaited write is a cut, so the answer no longer depends on which step comes first.

**Rejected.** Adding `ClosedChannelException` to the list would leave the same race for the plain `IOException` of a failed session. Counting every `IOException` in both hooks would clear a handler that fails with its callee's exception during a write.

**Test.** `test_a_write_that_fails_before_jetty_has_told_its_request_why_is_no_error` holds Jetty between the two steps, and failed each time before the fix.

## A second race

**Wrong guess.** That this was all. With the fix above, 9 of 300 clients that were killed in a download still fired `failed`.
The Java agent ends the span both in Jetty's failure listener and as the request completes. When the two overlap, the span gets two exceptions, and the plug-in cleared a span's error only if it had exactly one.
It now clears the error if every exception is a closed connection's. After that, none of 3,000 such requests fired, and 13 of them had two exceptions. Either race could have been the one that the test met.

Netty, Armeria, Grizzly, Undertow and Tomcat each had 300 to 500 clients leave in each of several ways, and none fired `failed`.

**Also found.** The old test's client never left the bare servlet by choice: curl 7.88 applies `--max-filesize` only to an announced length. It downloaded at full speed for 120 s, which starved the tests beside it.
