# Node reports who ended a response, and begins an HTTP/2 visit with its stream

**The problem.** Seven expected-to-fail tests showed Node's open bugs. A `node:http2` request was seen only in the `request` event, and recorded only as it ended.
A closed stream was a leaving client unless `close` or `destroy` had been called on it. Two pairs of tests wanted opposite answers to the same input.

## The boundary

The `stream` event starts a span that no tracer makes. A framework's server span with the same remote parent takes over its slot and visit. Any other server span begins its own visit, and the first ends with no span.

| Option | Why not |
| --- | --- |
| Make the boundary's span the active one | A framework's root span would get a parent that the application's exporters never see. The handler's own roots therefore still leave a gap. |
| Start it through the SDK's tracer | A processor would see a start and no end whenever a framework takes over. |
| Always end the first visit and begin another | One call would have two visits. |
| Wait a turn to see whether a framework comes | A crash in that turn is lost, and a framework that first reads the body still needs the join. |

None of these was built. `tracedServers` is gone, so a request that a framework leaves out on purpose now gets a span.
Streams of `@grpc/grpc-js` are left to its own hooks. They are known by their content type, on a server with no `request` listener.

## The evidence

| Seen first | Side |
| --- | --- |
| A frame closes the stream before its end; the socket ends or is reset; a GOAWAY has an error | `client` |
| The application closes the stream, or destroys the session while its socket is readable, as a time limit does | `server` |
| The same after `end`, with bytes that fit in the client's window | `unknown`, since they may have left |
| The socket closes with no end and no error, or the protocol breaks | `unknown` |

A body is whole once nghttp2 has sent its last frame (`state.localClose`). So a framework's span that ends with `response.end()` is now held until the stream closes.

**Wrong guess.** That a stream has closed by the time its server has. One with unsent bytes closes later, and its record turned up in the next test.

## The two pairs

- A gRPC `for await` aborts its call, and a reset follows. That is a plain cancel or a real failure, byte for byte, and both now fire `aborted`. The wait and the ping stay, since a client that answers the ping and still waits is real evidence of a failure.
  The cost is that every cancel of such a call by a Node client is `undecided`.
- `process.exit(0)` finds a child open after its request's end. It is recorded as unended, and fires `aborted`. The hook is `process.reallyExit`, since a listener of `exit` would run before the application's own, which may end the span.
  The trigger is fired directly: giving the child an entry's role would count it as a request.

## The two that were listed under speed

- A span's context has one more field, `backtrailVisit`, which JSON keeps. It has only the visit's ID, since the crumbs name hosts and JSON may reach a browser.
  A context that is rebuilt from its IDs alone still names no visit. That takes a table of ended spans, which was not tried.
- Every span but a stock call now has the getter that sees a bundled `inject`. A tracer's `startSpan` is spared the stack trace. The cost, for a request of six spans in an unoptimised build on a crowded machine: medians of 95, 98 and 94 µs with the getter, against 43, 87 and 76 µs without, in alternate runs. That is too noisy for more than "it costs", and has yet to be measured properly.
