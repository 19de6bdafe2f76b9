# A hop that cuts a callee off from its trace

**The problem.** A reply with no trail is taken for one from an outside API, once every host has said no. A hop that refuses, restarts, doubles or strips `traceparent` puts the callee into another trace, so the callee
sent no trail and its host said no. The caller's trace was `complete` without it. A real Caddy showed it on every request that began in the Rust SDK: Go's SDK before 1.42 refuses the flags `03`.

Each change closes one way in.

| Change | Gains by itself |
| --- | --- |
| A new trace has the flags `01`. Python's SDK sets the random flag too, so the plug-in turns that off. | The trace stays whole through such a Go hop. |
| Of several `traceparent` lines, the callee takes the one for which the trail is signed. | The trace stays whole where a hop adds a line. An outsider's doubled header still restarts the trace, as W3C asks. |
| A trail that is not signed for the visit's trace gets a reply that names no host. | The caller has an `unanswered` gap behind any hop that passes on `tracestate`. The coordinator needed no change. |
| A trail with the wrong signature is not recorded or passed on. | The callee's trace has no gap for the hosts of the other trace. That gap was `running` for good. |

## What was weighed or failed

- **Clearing an inbound random flag too.** It would carry a trace from a stock Python SDK through an old Go hop. W3C level 2 says that the flag must be passed on, so it stays. The reply covers that case if the hop is a proxy.
- **Putting the trace's ID into the trail,** so that the callee could rejoin. The member has 7 characters to spare below the 128 at which proxies drop it.
- **Replying to every unsigned trail.** A made-up trail would then show that a server runs Backtrail. Only a trail whose span has our mark gets the reply. That is no secret, but the reply gives away nothing else.
- **A bare reply, with no trace ID.** Every call to a second fleet, or to a process that has no key yet, would have had a gap. With the ID the caller sees that the callee is in its own trace, and the roll call decides as before.
- **Mending the callee's `running` in the coordinator** was tried first: a host that has answered and lacks the visit became `unanswered`. Two tests failed, and rightly. A plug-in that has never exported, or whose export is held up, leaves the same facts.
  Only the callee knows that the signature was wrong.

## gRPC, aiohttp and plain WSGI

The plug-ins' servers of these kinds sent no reply trails, and their gRPC clients read none, so a cut trace was still `complete` there. They now write and read the stray reply, and only that one, so other calls are as they were.

Python's gRPC sends initial metadata once. Sending ours as a call begins would have made a handler's own fail, so it goes with the handler's, or just before the first message or the status. Trailers would have been simpler, but the Rust client reads only a response's head.
A first version put the reply on the client's span as an attribute, as HTTP's instrumentation does. A span at its limit of attributes dropped it, so it is kept beside the span.

## What is left

If `tracestate` or the reply's header does not survive, or the callee sends no reply trails, the call leaves the same records as one to an outside API. The promises say so. A message needs no reply: it has always had a gap until some host receives it.

The `hops` vectors test all three languages.
