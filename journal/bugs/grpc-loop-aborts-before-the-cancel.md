# A Node gRPC handler that reads with `for await` fired an error when its client cancelled

**Found by** a tester of the plug-ins' fixes. It is older than those.

**How it showed.** A handler of a two-way stream loops over its call with `for await`. Its client cancels, and the trace is stored as `error`, with "The operation was aborted".

**Cause.** Node's HTTP/2 client ends its side of a stream before it resets it. The loop then ends, and destroys the call with an `AbortError`, which the stock instrumentation records as a failure.
At that moment the call's `cancelled` is still false.

**Wrong guesses.** The error was thought to fall between the cancel and the tick on which the plug-in ends the span, so that checking `cancelled` would do.
Then the case was given up, since passing over every such `AbortError` would hide a real failure: a client that has only finished sending never gets its status.
The reset code that tells the two apart was thought to be out of reach, but the plug-in already walks down to the call that holds the stream.

**Fix.** At such an abort, after the first answer, the plug-in ends the span. If the stream has not been reset 25 ms later, it fails the request as it does any that fails late.

**Regressions.** The first fix waited 250 ms, and also before the first answer. A tester of it showed that a client with a deadline of 150 ms hid a handler that hung every call, and that an unanswered call fired both `cancelled` and `failed`.

**Tests.** Four whose names begin with "a gRPC loop". Three of them failed without their fix.

**Before the first answer.** There the span's record now waits the 25 ms, and is then written once, as `cancelled` or as failed. Exporters get the span at once, with the code `CANCELLED`.

**A late reset.** A cancel whose reset was over 25 ms behind fired `failed`. After those 25 ms the plug-in now pings the client, whose answer cannot overtake the reset: "a gRPC loop whose client's reset is delayed on its way has not failed".
A ping in place of the wait would be too quick behind a proxy, which answers it itself.

**What is left.** A client that gives up within 25 ms and one round trip of the abort makes it `cancelled`, or hides it after the first answer. No fix can tell it from a plain cancel. A proxy captured `close(CANCEL)` and `end().close(CANCEL)` from Node 20, and both were the same 22 bytes: an empty DATA frame with END_STREAM, then RST_STREAM.

**Since then** both fire `aborted`: see [Node's boundary](../node-reports-who-ended-a-response.md).
