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
- `DC` names no side. Envoy has set it for a local close too since its change 32627, and only the access log has the details. We first took it for the client's, which lost every response that Envoy cut. During a body it is now `unknown`, so each stream that its client leaves is kept too, under the bound on undecided triggers. A gRPC status, or a code with no body such as a WebSocket's 101, shows that the response was whole.
- `DC` before the response still fires `cancelled`, though Envoy may have closed that connection too. The request is kept either way. As `aborted`, every client that gives up on a hung backend would stand beside the errors, and the trace would lose its cause, which only a slow trace takes from its longest wait.
- nginx's module writes one server span with the status code and the bytes sent. It has no upstream, no declared length and no flag, so a body that broke off looks whole.

**Wrong guesses.** I first let any of Envoy's flags excuse the status. Redaction writes the status to keep a failure whose code it hides, so a hidden 500 beside `DC` stopped being one. A test over every hidden key caught that. I also made a sidecar's abandoned call a mere success with no status, which moved the blame for a hung callee back to an untraced caller. A proxy always records a status, so that call is now surely unanswered.

## Firing on doubt

Two kinds of gateway still lost their failures: one with no mark of Envoy, and one whose outside caller's spans reach the same agent.

**A parent proves nothing.** The first rule took any parent in the pool for proof of a call. The agent now follows the chain up to a span that served something. With no such span, two histories leave the same records:

| History | Records |
| --- | --- |
| A phone's tap calls a gateway, which answers 503. | A healthy internal root, its failed client span, and the proxy's |
| A job calls through its sidecar, gets a 503 and carries on. | The same |

Such a failure fires `failed` as undecided, and is not counted. A browser's or a phone's resource settles it, and so does Istio's `node_id`. Comparing the two resources' machines was rejected: Envoy names none, so a pod's own sidecar would pass for another machine.

**An unmarked client span.** Every older SDK, and all of Zipkin, sends client spans with no flags.

| Option | Why not |
| --- | --- |
| Flag each as an entry at the OTLP port | Digests go by that flag, so every call of an older SDK would become a visit in causes. |
| Hold each for its parent | A copy and a read of the pool for every call, and each long job's calls would count as requests. |
| Hold only the failures | A gateway's rates would show only failures. |
| A service with any server span is an application | One listener for health checks would hide a gateway's outage. |
| **Hold them until the service has exported the parent of one** | Chosen. An application pays for one export delay after each start of its agent. |

The span is judged as an inner one at once, and as a request only once it has proved to be an orphan. Its record keeps an inner span's flags, so a backend's span is the trace's title if there is one.
A Zipkin client names no SDK, so a job of 30 s had 60 of its calls counted as requests, and a failure that it survived stored as an error. A job's calls share their missing parent and a gateway's requests do not, so siblings now count as likely calls. A lone call still passes for a request. Until its job ends it has the same bytes as a request to a gateway, whose failure must be stored in 10 s and so cannot wait for that.
An older SDK whose first request outlasts 20 s gets its failed calls kept as undecided. Each stock span now pays a scan of its head, and a client span one of its fields. Neither was timed.

**A parent that comes after the wait** stays open. At 20 s, a sidecar's call under a long request and a request to a proxy that is both sidecar and gateway are the same span with no parent. To wait for ever loses the second, and no wait covers every request.
We tried to label it by the evidence. It is now undecided if the proxy's last span was a call, and under Istio it is not counted. A longer memory than that one span was rejected: one inner caller would turn a gateway's whole outage into undecided traces.
