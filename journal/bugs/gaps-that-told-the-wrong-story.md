# Three gaps that told on-call the wrong story

**A trace that lacked a parent span had "nothing known to be missing".** The proof knew of the span. Its finding was left out whenever any other existed, and a stock host always has one. Even alone it was only a doubt.
It is now an `unanswered` gap, unless a worse gap explains it. A trace with no root cannot tell a missing parent from an outside one, so the facts now keep the child's OTLP flag that says its parent is local, which also names the host.
The simulator's oracle accepts such a gap only for a span that was recorded and that the revision lacks. A proxy that traces into another backend now makes traces `partial`, which they are.

**Dropped records were explained as overwritten,** with the advice to enlarge the pool, which does not help a full ring. Some details said "dropped" of evictions, too. The detail now says which loss the host told of, and the page's advice follows it.
The reason stays `evicted`, since programs match on it.

**A host that had only joined was `crashed`.** The proof doubts a pool that is younger than the request, since the host may have lost one that nobody knew of. That doubt now has the cause `joined`. The proof and the stored search still call it a lost pool, so no verdict changes.

**Tests.** `crates/coordinator/tests/verdicts/reasons.rs`.
