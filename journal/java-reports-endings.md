# Java's hooks report how a response ended, and judge nothing

**The problem.** A hook could only fail a request or excuse it. Netty took every inactive channel for a client that had left, so a stop lost its requests. Tomcat and Jetty took every stop for a cut, so a whole 200 was an error.

**The design.** A hook reports one of four words: `whole`, `client`, `server` or `unknown`. The first report stands. `Outcomes` writes it on the span, and takes off an error that only reflects the closed connection.

| Server | Evidence of the client | Evidence of the server | Otherwise |
| --- | --- | --- | --- |
| Netty and Armeria | the end of input, a reset write, or a reset frame | a close that passes the pipeline while the channel is open | an inactive channel is `unknown` |
| Tomcat and Jetty | a failed write or a reset while the connector runs | an exception or a short body | a stop is `unknown`, unless the response was whole |
| Undertow | a failed write on a socket that was open | a handler's close, or its own count of bytes | any other close is `unknown` |
| Grizzly | the close's reason is `REMOTELY` | a short body | any other close is `unknown` |
| Helidon | a reset write | a short body | any other socket error is `unknown` |
| gRPC | a reset or a deadline | `INTERNAL`, or `shutdownNow` | an end with no status given is `unknown` |

**The plug-in did not shrink.** The guesses were a few lines each. Grizzly and Helidon had no hooks at all, and evidence takes an advice for each transport.

**Grizzly's stock span ends with its header.** A sequel span would have made a second visit. The plug-in instead holds the ended span until the body has ended, so there is one record, with the stock duration.

**A first spool may never be read.** A process that makes the folder cannot know whether it is the agent's: in a container it may be private. Spooling alone would lose what the outbox delivers today.
So until it meets an agent, or finds that one's key, it writes each line to both. It then drops whichever copy is needless.

**Wrong guesses.**

- That Jetty's response has the field `_committedContentLength`. One advice that names a missing field silently disables every advice on its class.
- That hiding the context from Grizzly's codec would pass over `100 Continue`. The stock advice on `FilterChainContext.write` also removes it, so it is hidden around `acknowledge`.
- That Armeria's log has no status for an HTTP/2 request that was given up. It has a 500 that was never sent.
- That counting Helidon's bytes was enough. A handler that swallowed its failed write then had a short body, so the write's failure is reported first.
- That a last write that Jetty reports as done was sent. A stop then lost 12 of 48 blocked downloads, so a success after the connection has closed no longer counts.
- That a stall can be tested on Jetty's defaults. Its idle timeout fails the request at the same 30 s.

**Left.**

- Quarkus's own extension has no hooks. It needs a Vert.x filter that users install, and none was built.
- Tomcat resets the streams of any HTTP/2 connection that ends, so a client that disconnects there is `unknown`.
- A stopping Undertow truncates a body that has a length before it closes the socket. That still reads as a short body, which is an error.
- Helidon needs Java 21, which the cases do not have. Its hooks were checked by hand on 4.3.0, with 16 requests: six short bodies fired, where none had before, and eight whole responses and two leaving clients fired nothing.
- No test has Netty's io_uring or a stall in the JDK's server. The cost of the new hooks was not measured.

**Tests.** `plugins/cases/test_java_endings.py`, and the rows of `test_failures.py` that name Grizzly.
