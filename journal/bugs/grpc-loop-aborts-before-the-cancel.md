# A Node gRPC handler that reads with `for await` fires an error when its client cancels (open)

**Found by** a tester of the plug-ins' fixes. It is older than those.

**How it showed.** A handler of a two-way stream loops over its call with `for await`. Its client cancels, and the trace is stored as `error`, with "The operation was aborted".

**Cause.** Node's HTTP/2 ends the request's side of the stream before it reports the reset. The loop then ends, and destroys the call with an `AbortError`, which the stock instrumentation records as a failure.
At that moment the call's `cancelled` is still false.

**Wrong guess.** The error was thought to fall between the cancel and the tick on which the plug-in ends the span, so that checking `cancelled` would do.

**Not built.** Passing over every such `AbortError` would hide the same error where the client only finished sending and still waits. Telling the two apart takes the HTTP/2 stream's reset code, which grpc-js keeps to itself.

**Test.** `known_issue_a_grpc_loop_that_ends_since_its_client_has_left_has_not_failed`.
