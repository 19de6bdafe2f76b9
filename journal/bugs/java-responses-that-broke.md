# Java responses that timed out or broke off fired nothing

**Found by** a tester of the Java and Go plug-ins. The shared table of failures added the unknown method, and a run on real servers the client that leaves.

**Cause.** The plug-in judged only the stock span.

| case | the stock span | fix |
| --- | --- | --- |
| Spring's async timeout, answered 503 | ends at `onTimeout`, with 200 | the Java agent's listener does not get that event, and ends the span at `onComplete` |
| That timeout in the middle of a body | 200 | fails, unless the body is an event stream, whose client reconnects |
| Jackson throws in a long list | 200, since Spring drops the exception | an advice on `processHandlerException` |
| A body shorter than its length | 200 | Tomcat's counts are read as the span ends. The JDK's server has an advice |
| A unary gRPC handler gives no answer | `CANCELLED` | a stream tracer sees the server's own `INTERNAL` |
| An unknown gRPC method | none | the tracer makes a failed span |
| A client leaves an asynchronous download | an error | the listener does not get that event either |

**Rejected.** Failing every async timeout: a long poll answers 200 at its limit. A fallback registry for unknown methods would run the application's interceptors for them.

**Also tried,** once, on Tomcat and Jetty under the Java agents 2.25 and 2.34: `HEAD`, static files, `sendError` and a client that leaves a large body fire nothing.

**Still open.** A short body fires nothing in Undertow. Netty has no such hook either.

**Tests.** Rows of `plugins/cases/test_failures.py`, and `the_jdks_server_passes_no_copied_trail_on_and_fails_a_short_body`.

**Cost.** Two reflective calls for each Tomcat request, a proxy for each asynchronous one, and a tracer for each gRPC call. Not measured.
