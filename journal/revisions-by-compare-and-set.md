# One path for losing sealers, late work and returning hosts

**Problem.** Four things add to a trace after it is stored: a second coordinator that sealed a different span set, a
request that was still running, a visit that began late, and a host that comes back. Each needs a verdict on the
*union*, but coordinators keep nothing on disk and the hosts may have evicted what revision 1 holds.

**Options.**

1. The store merges and judges. That puts verdict logic in two places, and the store would have to decompress packs
   while it applies its log. Not built.
2. Give every record an identity, store the raw records, and replay the union. A per-visit sequence number costs the
   request thread an atomic for each record, and a position in the pool shifts when the oldest part is evicted. Not built.
3. Store the *evidence* (visits, calls, counts) beside the spans, opaque to the store, and make every seal a
   compare-and-set on the latest revision. Chosen.

With 3 there is one path. A coordinator that loses, or is told of late work, reads the latest skeleton, joins it with
what it has, and seals on top if the join is heavier or the verdict better.

**The rule that makes the join safe.** Counts add up within one stream (one link's subscription) and never across
streams; across streams the best one wins. A visit that arrives twice, each time one record short, stays short. The
price is that two halves from two streams do not make a whole. That cannot happen while the piece is pinned, since
each stream starts from the first record. OTLP exporters resend within a stream, so their records are counted by hash.

**Departure: no "flagged" bit in trails.** The first plan had a running visit mark its further calls as flagged, so that
their receivers report themselves. That needs a table of flagged IDs in shared memory which the request thread reads on
every call, and it lets an outsider pin memory on every host that a request reaches. Instead the agent that holds the
running visit offers it again at a quarter of the horizon, and the walk finds the new callees before they are evicted.
It costs a revision about every 20 s for a long request, and that visit's records are sent again each time. Revisions
are capped at 256, which bounds a request that never ends.

**What the skeleton costs.** It is mostly IDs, so it hardly compresses. Complete traces need it too, because a
redelivered message must be matched to its call after the hosts have forgotten it.
