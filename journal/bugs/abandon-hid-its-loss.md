# After an abandon, an earlier revision passed as the latest, and searches were silent

**Found by** a review of the manual's limits, by reading, and shown by a test.

**How it showed.** Revision 2 was on two nodes that were then abandoned. The third gave revision 1 with `latest_revision: 1`, and `no_such_revision` for 2. A search looked whole. A tester of the operator's tools added that the status in JSON said `absent` for a lost trace.

**Cause.** Only the read of an absent ID asked whether the shard had been founded anew.

**Fix.** A trace whose last revision is from before that point has no known latest revision. It is served with `maybe_lost_revisions`, a higher number reads `maybe_lost`, and Jaeger, Tempo, the command line and the
page warn. A search or count whose time reaches back to the loss lists the shard in `maybe_lost_shards`. So it does for a void head, and for an entry that is damaged on every replica.

A 503 for `latest` was dropped: nothing would end it, and it would hide every older trace from Jaeger and Tempo for a retention. `unreachable_shards` was not used, because clients retry until that is empty.

**Test.** `after_an_abandon_no_read_or_search_hides_that_a_revision_may_be_lost`.

**Cost.** The store cannot tell whether the survivor lacked anything, so it also warns where nothing was lost. The loss is dated by its log segment, up to an hour late. A Jaeger search of that time that finds nothing
fails with the warning, since Jaeger's page would not show it otherwise.
