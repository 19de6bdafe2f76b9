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

**Still open.** The new revision that ends the doubt takes the lost one's number, so a reader who had that number before the loss can get other spans with no warning.
`known_issue_a_seal_that_takes_the_number_of_a_lost_revision_says_so` shows it. The store cannot skip the number, since it does not know how many it lost.
It could mark the first seal after a loss, for a trace that has seals from before. That has not been tried, and would not cover a trace that was lost whole and stored again.
