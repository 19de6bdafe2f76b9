# A lone node took damage among its last writes for a torn write

**Found by** a test of another fix, which crashed a lone node within a second of its writes and damaged one of them. That record and all later ones read `unknown`.

**Cause.** A bad record after the mark of what is committed may be torn, and so ends the log. The mark was written twice a second and never synced. With replicas nothing is lost that way.

**Fix.** A leader that is its group's only voter writes and syncs the mark before it acknowledges. So every acknowledged record is at or before the mark, and a bad one there is a hole, which reads 503. No format changed.

**Not taken.** Keeping whatever follows a bad record would turn each ordinary loss of power into a lost entry. A flag in each record that begins a sync costs no second sync, but cannot tell for the last one.
A first draft marked on any replica whose leader was a sole voter. A learner can have entries that its leader then loses.

**Tests.** `a_lone_node_keeps_what_follows_a_damaged_record_among_its_last_writes` and `a_lone_node_that_crashes_at_once_does_not_take_an_acknowledged_record_for_a_torn_one`.
The known issue's test deleted the mark to stand for an old one, which a synced mark cannot be. It now copies the folder at the instant of the acknowledgement.

**Cost.** A second sync for each commit on a store of one node.

## If the mark is lost too

A damaged record in the last segment still ended the log, and its traces and all later ones read `unknown`.

**Fix.** A lone node without a mark cannot tell what it acknowledged, so it takes no record for torn. Each bad one is a hole, and so are any bytes after the last readable header.

**Tests.** `a_lone_node_that_has_lost_its_mark_keeps_what_follows_a_damaged_record` and `a_lone_node_that_has_lost_its_mark_does_not_deny_the_traces_of_damaged_records`. Both failed without the fix.

**Cost.** A lost mark together with a write that really was torn gives 503 for the shard's absent IDs, for one retention.
