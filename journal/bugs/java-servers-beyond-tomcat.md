# Java servers other than Tomcat lost failures, and failed healthy requests

**Found by** running about 25 kinds of request, over HTTP/1.1 and HTTP/2, against Reactor Netty, Vert.x, Quarkus, Micronaut, Undertow, Jetty, Armeria, Grizzly, Helidon and bare Tomcat. Jetty, Tomcat and Helidon also ran on virtual threads.

**Cause.** The plug-in judged the stock span, which shows neither how much was written nor who closed the connection.

| How it showed | Fix |
| --- | --- |
| A short body fired nothing in Netty, Undertow and Jetty's core API | Netty's writes are counted as the stock handler passes them on. The others' own counts are read |
| A client that left a Netty stream was an error, and one that gave up was `failed` | Only the server's close passes through the pipeline while the channel is active |
| A client that left a download was an error in bare Tomcat, Jetty and Helidon | Their exceptions for that are known by type |
| Every Vert.x stream fired `still_open` | Netty's responses were known by their package, and are now known by their interface |
| After `100 Continue`, no Netty failure fired: the span ended with the status 100 | The interim response passes the stock handler in a wrapper |
| No HTTP/2 request of Netty's had a span, so nothing fired and callers were `complete` | The plug-in makes a span from the frames. Its visit lacks a record, since the handler's spans go elsewhere |
| Jersey only logged what a begun body threw, as a tester noticed | An advice on its writer |
| In Armeria a short body fired nothing, and a client that left a stream was an error | Its request's log is read as the span ends |
| Undertow's span had 200 when a handler closed the connection | An advice on that close |

**Wrong guesses.**

- That Undertow's conduit is marked broken when its client leaves. The span ends first, so every such client became a short body. The close is now known by its caller.
- That Jetty keeps a failed write's cause, or has closed its endpoint by then. An advice now notes it.
- That a pipeline has one stock handler. Vert.x has two, so each request was queued twice.
- That a pipeline's iterator shows all its handlers. The Java agent hides its own.

**What these fixes broke,** as their tester found. Finagle's HTTP/2, which the Java agent does trace, got a second span. It is now spared as Armeria is, which alone has a test.
An Undertow request that closed another's connection was blamed. The connection's own request now is: `an_undertow_request_that_closes_anothers_connection_has_not_failed`.

**Rejected.** Making the HTTP/2 span current while its frame is read. The read may also run other streams' handlers, whose spans would join the wrong trace.

**Later fixes.** A tester of the clients found that Jetty stored a 200 or a 401 as an error if it answered before the request's body had come, and so too an upload that its client gave up. Jetty ends such an exchange with a quiet exception, which is now known by its type and message.
A client that gave up on Armeria was excused already, but its span kept the exception, and an exception with no status counts as a failure. That event now goes too. The rows "Jetty answers before the body", "client gives up an upload in Jetty" and "client gives up in Armeria" show these.

**Left open then,** and [since fixed](../java-reports-endings.md) but for Quarkus. A short body fires nothing in Grizzly and Helidon, nor does a failure after `100 Continue` in Grizzly.
A client that leaves Armeria over HTTP/2 or during a large write fires `failed`. So does an HTTP/2 client that gives up on Jetty or Tomcat.
Quarkus's own OpenTelemetry extension has both kinds of fault, since only the Java agent can add hooks.

**Cost.** A type check at each hop of a Netty pipeline, a small object for each request, and a few reflective calls for each Jetty or Undertow request. Not measured.

**Tests.** The rows of `plugins/cases/test_failures.py` that name these servers.
