# A lost revision goes unmentioned (open)

**Found by** reading the fix for [damaged records](damage-cut-off-the-log.md), and shown by a test.

**How it shows.** A cluster of one loses the header or the directory of a pack, and its index lacks that pack too. If the pack held a trace's second
revision, the trace reads as having one.

**Cause.** Nothing is left that names the pack's traces. IDs that the shard lacks get 503, but one that it has is answered from the index.

**Not fixed.** The honest answer would be 503 for the latest revision of every older trace in the shard, for up to a retention. That would
make one sector cost a twelfth of the store, so it was not tried. A second copy of each directory in its record would narrow it.

**Test.** `known_issue_a_trace_whose_latest_revision_was_lost_does_not_give_an_earlier_one_as_latest`.
