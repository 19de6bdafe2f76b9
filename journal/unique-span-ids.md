# Span IDs that never collide: not achieved

**The problem.** Sixteen bits of each span ID are the mark, which shows a missing caller behind a hop that strips the trail. With 47 random bits left, one trace of a million spans in 300 has two equal IDs.
A test asked for one in a million. A read gives both spans, since a span's identity is more than its ID, but their children could be drawn under the wrong one. Readers now [tell the two apart](what-on-call-is-shown.md).

**No scheme passes while processes choose their IDs alone.** A mark that one outside parent in 65,536 has leaves at most `m` = 2^48 IDs for a trace, however it is computed. Two processes that each take `k` of them, independently and in
the same way, share `k²/m` on average or more, and never more than `k`. So they collide with a chance of at least `k/m`. For 2,000 processes with 500 spans each, the 2 million pairs add up to about 3.5 in a million.

The schemes were simulated with 2^26 IDs, 40 processes of 50 spans each, and 4,000 traces.

| Scheme | Traces with a collision | At full size |
| --- | --- | --- |
| Random, as today | 3.2% | 1 in 300 |
| Each process counts up from a random start, and serves only this trace | 0.15% | 1 in 70,000 |
| The same, where the trace has one in 2,000 of each process's spans | 2.9% | No gain |
| Each process takes an aligned block for each trace, of exactly the right size | 0.05% | The bound above. No process knows that size, and it needs a table of traces on the request's path. |

Counting up was the proposed fix. The third row rules it out: a busy process's other requests spread the trace's IDs as widely as chance does.

## What could pass

- **A mark of 5 bits** leaves 59, which passes. One outside parent in 32 would then be a needless gap, which is far worse than this bug.
- **No mark where the trace's own ID has one.** That passes for traces that begin in the Rust SDK. A plug-in's generator is not told the trace's ID, a trace from outside gains nothing, and [a stray trail](a-hop-that-cuts-the-trace.md) is known by the span's mark.
- **Assigned IDs:** 17 bits for a host number from the roster, and 31 from a counter that all of a host's processes share. That has no collisions until a host makes 2 billion spans during one trace. It changes the fleet's state, the links, the rings and both plug-ins. It was not built.
