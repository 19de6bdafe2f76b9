# Failed requests that fired nothing, and healthy ones that fired

**A 500 with no status.** On 0.3.0, server spans with HTTP 500 or gRPC 14 and an unset status stored nothing, and a gRPC failure
was labelled `HTTP 200`. We could have set the failed flag in OTLP intake, whose scan already passes every attribute. That adds a
comparison to every attribute of every span, and misses spans from rings. The judge reads only entries, so it asks there, through
the one function that also labels causes. For a span with ten attributes the question took 52 to 68 ns in five runs on a busy
machine; the first version printed the code as text, and took 71 to 125. The price is that a rule with `spans = "any"` and
`failed = true` now reads every span of its service.

**Event streams.** A stream and a hung request look alike in a Begin record.

| option | why not |
| --- | --- |
| Learn which operations usually stay open | A Begin often has only the method as its name, since the route is matched later. A new operation that always hangs would also look normal. |
| Read `Accept: text/event-stream` | Only browsers' `EventSource` reliably sends it, and gRPC streams do not. |
| A new kind of record | Every reader of records would change, for a fact that only the agent uses. |
| An ended internal span with the response's status | Chosen. OpenTelemetry's ASGI layer already records one, it survives an agent's restart, and a person sees it in the trace. |

The tower layer records that span when a body of no fixed length first has to wait, so a unary call pays nothing. A stream that
stalls after it has begun no longer fires `still_open`.

**Health probes.** One request in a hundred is above its operation's p99, however quick. A floor for all operations would have
ended the promise to catch the slowest 1% of a fast service. So only requests that look like probes have a floor, of 100 ms, and the look
is taken only after the threshold has been passed.

**Cancelled requests.** The conventions say that a cancelled call is no error, and hedges cancel calls on purpose. A user who
gives up at the entry still has a trace worth keeping, also before any threshold exists. So the span has no error, and the entry fires
a trigger of the slow class.

**Telling a refused connection.** A tower layer sees a generic error, and boxed errors do not implement `Error`, so no one bound
reaches the causes of both. The layer looks for the connector's error in the debug text, which a test checks against real hyper and
tonic clients. An error that it does not recognise leaves the call unanswered, which only adds doubt.
