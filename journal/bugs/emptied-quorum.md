# A quorum that came back empty gave `unknown`, or no leader

**Found by** a review, and shown by tests.

| what was done | what happened | cause |
| --- | --- | --- |
| Two nodes of three were emptied while the third lagged | Acknowledged traces read `unknown` | An empty voter counted toward a quorum like any other, so the group went on as if nothing were lost. |
| All three nodes of a shard were emptied | The shard never had a leader again, even after `abandon` | Two empty voters are a quorum, but neither has the membership in its log. |
| A node was emptied and started before its abandon committed | It exited, and asked to be emptied | Its new folder was older than the bar. |

**Fix.** A group in which most voters are empty or abandoned is founded anew, so what it lacks reads `maybe_lost`, and "cannot know" in the bulk status. With no log at all it first hears every node, and needs an abandon,
because the disks may only be unmounted. An abandon does not bar a folder that was empty at the start and has not been ready since.

A tester of this fix found that any earlier abandon, of any node, would do. Now it must come while no live node has the log.

Another found that a replica which had been replaced long ago founded its group anew, without hearing the node that had every trace. An emptied quorum now waits for every node
(`a_survivor_beside_an_emptied_quorum_hears_every_node`).

The first try at the last case asked that the folder still have no entries. Its test then failed under load, since the leader's appends can arrive first.

**Tests.** `what_two_emptied_nodes_may_have_lost_is_not_called_unknown`, `a_shard_that_has_lost_all_its_disks_goes_on_after_an_abandon_and_not_before` and
`a_node_that_was_emptied_before_its_abandon_committed_joins`.

**Cost.** After two nodes of a shard are emptied at once, its absent IDs read `maybe_lost` for a retention, even if the third had everything.
