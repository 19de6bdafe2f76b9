# A handler that ended its request's span hid its 500

**Found by** a tester of the clients, in Go and Spring: 0 of 20 and 0 of 4 fired. New rows in the table of failures then showed it for gRPC in Python. In Node's gRPC it was the reverse: a sound call passed for a failed one, since its span had no code.

**Cause.** The outcome was written to the span, which drops what comes after its end.

| Language | Fix |
| --- | --- |
| Go | `Handler`, the overlay and `btgrpc` hold the record until they have seen the response. With no hook, as in Fiber, a 5xx that is set on the ended span adds a failed child. |
| Java | An extractor that is added to every instrumentation gets its outcome, and adds a failed child. Holding the record was rejected, since nothing promises that an instrumentation will end each span. A hook in each server would have missed gRPC and consumers. |
| Python | The call's own code is read as its handler returns. |
| Node | A span with no code has failed only if its handler gave an error. |

A late `SetStatus` alone fails nothing in Go. It may come from background work that the request has survived.

**Cost.** Java looks at each instrumented span once more as it ends.

**Still open.** otelgrpc without `btgrpc` tells an ended span nothing.

**Tests.** The rows "after the span's end" in `plugins/cases/test_failures.py`, and `TestARequestFailsOnceThoughItsHandlerHasEndedItsSpan`.
