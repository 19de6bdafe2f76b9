# A gateway or a sidecar

**The problem.** Envoy gives a listener's spans the kind client if its traffic is outbound. That is so for a sidecar's calls, and also for every request of Emissary, or of an Istio gateway without `spawn_upstream_span`. Two black-box scripts showed both sides. With no `Span.flags`, a gateway's 503s were inner spans: 0 of 20 were stored or counted. With the flags of a newer Envoy, a sidecar's calls were entries: each healthy request that survived a 404 was stored as an error, and counted four times.

The two spans can be equal byte for byte, so no rule that reads one span is right for both.

## Options

Only the last was built. The others fell to a case on paper.

| Option | Why not |
| --- | --- |
| Judge every proxy's client span, but as a server would | It fixes the 404. A survived 503 still fires, and each call still counts as a request. |
| Go by Istio's `node_id`, which begins with `router~` or `sidecar~` | Other meshes and plain Envoy have no such name. It remains as a shortcut for a sidecar's successes. |
| A proxy that has reported a server span is a sidecar | One inbound listener would hide a gateway's whole outage. A worker's sidecar has no server span. And a call ends before its request, so the first ones would be misjudged. |
| Look for the parent in the same batch | Envoy flushes every five spans, and the parent is often the application's span, from another exporter. |
| Check each arriving span against the waiting ones | It puts a look-up on every span's path, and misses a parent that came first. |
| **Wait, and then look for the parent in the pool** | Chosen. |

## The design

The span goes into the pool at once, and a copy waits for one export delay. The agent then reads the trace's records, once for all the spans that are due. If the parent is there, or a plug-in's call names it, whatever lies above will be judged, and this span is inner. Otherwise it is counted and judged as a request.

A request may run on long after its call. So a proxy whose last span had its parent here waits 20 s. That bit only sets the wait and never the answer, so a gateway that sometimes has a local caller loses nothing. Every limit errs towards keeping: past 16 MiB of waiting spans, or as the host leaves, they are settled at once.

A killed agent loses the copies. The journal already held the time of the oldest request that waits for a threshold, so that time now covers these too, and no format changed.

**Cost.** A gateway's triggers fire 5.5 s later. Other spans pay one comparison, and a stock client span that does not say where its parent is pays a scan of its attributes. Neither was timed.

## Who ended the request

Envoy's tracer derives the error status from the code, and sets it for a client span's 4xx. Its HTTP layer sets `error=true` wherever there was no response, and the Collector's Zipkin receiver may turn that tag into the status. So the marks add nothing where the code or the flags explain them, and `Outcome` then passes over them. The flags become the `EndedBy` that plug-ins report.

- `URX` is no sign of a missing answer. It also comes with the upstream's own last 503, or a 409.
- `SI`, `DT` and `UMSDR` are `unknown`. An idle limit ends a healthy event stream and a hung upstream alike.
- `DC` is taken as the client's. Envoy sets the same flag when it closes the connection itself: its connection manager's own test expects `DC` after a local close. Only the access log tells them apart. The request is kept either way if it had no response, but a response that Envoy cut is lost. Calling `DC` during a response `unknown` would keep it, along with every stream that its client leaves. That was not tried.

**Wrong guesses.** I first let any of Envoy's flags excuse the status. Redaction writes the status to keep a failure whose code it hides, so a hidden 500 beside `DC` stopped being one. A test over every hidden key caught that. I also made a sidecar's abandoned call a mere success with no status, which moved the blame for a hung callee back to an untraced caller. A proxy always records a status, so that call is now surely unanswered.
