# A lost revision went unmentioned

**Found by** reading the fix for [damaged records](damage-cut-off-the-log.md), and shown by a test.

**How it showed.** A cluster of one lost the header of a pack, and its index lacked that pack too. The pack held a trace's second
revision, and the trace read as having one.

**Cause.** Nothing is left that names the pack's traces. IDs that the shard lacks got 503, but one that it has was answered from the index.

**Fix.** A trace whose last revision is from before the lost entry has no known latest revision. Its revisions are read by number,
with `latest_revision` null. `latest` and any higher number get 503. A new revision ends the doubt.

**Test.** `a_trace_whose_latest_revision_was_lost_does_not_give_an_earlier_one_as_latest`.

**Cost.** The Jaeger and Tempo APIs ask for the latest revision, so they give 503 for that shard's earlier traces until those expire. This was first judged too much for one
sector. But it takes the loss of an entry on every replica and in the index, and the other answer is wrong. Searches and the bulk status still go by the last revision that is left.

**The number was used again.** The new revision that ends the doubt takes the lost one's number, so a reader who had that number before the loss got other spans with no warning.
`after_an_abandon_no_read_or_search_hides_that_a_revision_may_be_lost` had even required that silence.

| option | result |
| --- | --- |
| Skip the lost numbers | The store does not know how many it lost, and readers count on revisions 1 to N all being there. |
| Mark a trace that has seals on both sides of a loss | It misses a trace that was lost whole and stored again. |
| Mark by the date of the log's segment, as searches do | It marks up to an hour of new requests for nothing. |
| **Mark a request that began before the first entry after the loss** | Chosen. That date is one read of a header for each loss. Requests that only waited through the outage are marked too, since they look the same. |

The bulk status at first opened no seal, and so did not mark a trace that was lost whole and stored again. In JSON it now opens the seal of each trace that was stored after its shard's loss, and marks what a read marks. The same test checks that.
