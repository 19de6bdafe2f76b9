# Exact counts from an SDK that only exports finished spans

*In 0.4.0 [spools](plugin-spools.md) replaced OTLP as the way that these records travel.*

A trace is complete only if each visit has its Begin, its End, and as many records as End says. The Rust SDK writes
those to a ring as they happen. A stock OpenTelemetry SDK gives a plug-in much less: spans leave only when they end,
through a queue that drops silently, and an exporter may send a batch twice.

## Where the records travel

| option | for | against |
| --- | --- | --- |
| Write the agent's ring from Python and Node | one path for every SDK | native code in both packages, and a shared-memory mount in every container |
| Send all records on a channel of the plug-in's own | other backends never see them | End overtakes the spans that it counts, so every visit looks short for a while |
| One attribute on each span | records share their spans' fate and order | a visit that has exported nothing is invisible |

None was built apart from the last, which was chosen and then needed a second channel for its hole. Take a message with
two consumers. The first one's visit matches the call. If the second is still running, or the SDK dropped all its spans,
its host answers the roll call with "no", and the trace is called complete. So the plug-in also posts each Begin as a
*note* every 200 ms, outside the SDK's queue. The same notes carry calls that are in flight, and calls made after their
visit ended. An entry visit with no parent that has already ended needs no note: without it no trace is complete.

The stamp is written straight into the span's attributes. Through the public setter, Python evicts the application's
oldest attribute at the limit and Node drops the stamp, and both cut long values. A cut `end 12` would read `end 1`,
so a stamp closes with a line that holds a dot.

## Resends

One span sent twice and another dropped add up to the right count. Three ways to stop that were considered:

- A set of recent records in the agent. It is gone after a restart, and a restart just before an acknowledgement is
  exactly when an exporter sends again.
- Sequence numbers for each process, logged in the pool's folder. Logged before the pool takes the spans, a crash loses
  them; logged after, it repeats them.
- Marking records from OTLP as repeatable, so that the coordinator counts equal ones once. It needs no state on the host,
  and costs only flagged traces.

The last decides verdicts. The first stays as well, because the agent pairs each Begin with an End to know what is
running, and a second Begin after the End would look like a request that hangs. It first hashed whole stamped spans, which
was wrong as soon as Begin travelled both ways; it now hashes records.

## What counts as a call

The first plan was to wrap the global propagator. But Python applications often inject through a
`TraceContextTextMapPropagator` of their own, and such a call would have had no record, so nothing would have looked for
its receiver. Both plug-ins patch that class instead. If the configured propagators do not include it, they stamp
nothing, and the trace is `unverified` rather than wrongly complete.

Counting client spans instead would make every database query an unanswered call.

## What replaced it

A process that was killed within 200 ms of taking a request said nothing about it. [Spools](plugin-spools.md) closed that hole, and
they now carry the stamps described here.
