# Go: whose request a span is, and whose call

[The overlay](go-overlay.md) starts a stand-in span for each request, and marks its goroutine. A tester found four bugs in those two ideas, all in plain use.

## What the application sees

The stand-in asked the application's sampler and told its processors, and a middleware's span then replaced it.

| Option | Result |
| --- | --- |
| End the replaced stand-in for the processors | Not built. The exporter would get two spans with one ID, and the sampler would still be asked twice. |
| Never show it | Not built. With no middleware, the exported children would name a parent that never comes. |
| Show it at its first child | Not built. An outer middleware's child comes before otelhttp's span, so that stand-in would again have no end. |
| Ask the sampler at the first child or call, and tell the processors once it is sure to stay | Chosen. The stock SDK would ask for that child as a root, so the number of questions is the same. |

Asking whenever anyone reads the span's context looked simpler. But otelhttp reads it in every request, before it starts its own span.

The price is that a stand-in which stays reaches `OnStart` just before `OnEnd`, unless `Handler` has kept it. Until the sampler is asked, its context counts as sampled.

A comparison with the stock SDK showed one more case. A middleware with a propagator of its own never replaced the stand-in, so its request had two spans. A server span with the same remote parent now replaces it, whoever read the headers.

## A new root

The stand-in's visit has begun in the caller's trace by the time a public endpoint starts its root, and that record cannot be taken back.

| Option | Result |
| --- | --- |
| Keep both open, and copy the outcome | Not built. A hang or a crash would fire twice, and a stream would pass for hung in the caller's trace. |
| End the stand-in's visit with no span | Not built. An outer middleware's spans would lack their parent. |
| End the stand-in at once as an inner span, with a link and a gap | Chosen. The new root gets the watch on the response and the goroutine's mark. |

If an outer middleware has made calls, their receivers are in the old trace, so the new one gets a gap too.

## Every entry has a mark

Marking moved from the hooks to the place where a span begins a visit, so no kind of entry can lack it.

**Wrong guess.** One kind of mark would do. A request's mark hides those that its goroutine receives from channels. A root span such as `main` lasts for the process, and starts every pool, so each worker would have lost its jobs' requests.
A message or a root span therefore has a weaker mark, beside which the givers still count. It also points to the mark under which it began, so that each open message of a batch gets the gap.

The cost is needless gaps. A dispatcher that begins overlapping messages and starts a goroutine for each gives the earlier open ones a gap with a later one's plain call. A root span that starts a poller gets one gap.
