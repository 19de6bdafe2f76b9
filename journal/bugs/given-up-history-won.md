# A history that was given up won by its terms

**Found by** testers of the operator's tools and of the store. The second case was a known limit.

- Two abandoned nodes started on their disks. 35 of 60 traces acknowledged since were gone.
- A node was restored to its days alone, settings included. It denied 60 of 60 traces, and then overwrote 37 of 90.
- A store was restored from a backup, and two nodes that had been added since started again. 39 of 120 new traces were gone.

**Cause.** Each case makes two histories of one group. Raft takes the one with the higher term, which only counts elections.

**Fix.** The upper bits of a term are a generation (`generation.rs`). Its era rises at an abandon and at growth from one voter. Its start
is the second at which all voters last started together, so a restore needs no step of its own. Before a replica joins a later
generation it asks whether that has its last committed entry, and the node exits if not. Nothing is deleted, since that disk may have
the only copy. The layout also bars folders from before an abandon. A coordinator names its layout's members to a lone node that is
behind, which then waits for them.

A single number from the clock was considered and dropped: abandoned nodes that restart unheard would outrank the survivor.

**Tests.** `abandoned_nodes_that_start_on_their_old_folders_are_refused`, `a_grown_cluster_gives_up_nothing_to_a_copy_of_its_former_self`,
`a_coordinator_tells_a_copy_with_its_old_settings_that_the_cluster_has_grown` and
`a_node_that_was_added_after_the_backup_takes_nothing_from_the_restored_store`. The model check of recovery does not cover generations.

## A lone copy with its old settings

With no node or coordinator left that knew of the growth, such a copy answered `unknown`, and acknowledged traces that it lost when the others came back.

**Fix.** The file `cluster` shows that it is a copy, and a new coordinator's `--stores` still names the other nodes. A client now names its silent seeds in each poll while the store may be of one node. A copy of a node that was always alone waits until each of them
answers or is abandoned, and denies no trace until a coordinator has called. The first poll precedes the first write, so nothing is acknowledged in between. Any other node ignores the names, so a store that is about to grow does not stall.

**Test.** `a_copy_with_its_old_settings_denies_nothing_and_waits_for_the_nodes_that_a_new_coordinator_names`, which failed without the fix.

**No fix** is possible for the rest, short of a step by the operator at every start. Take two runs: in one a lone node merely restarts, and in the other its volume is rolled back after the store has grown, while the new nodes are silent. Its files, inodes
included, its settings and every message that it gets are the same in both, so it acts the same in both, and in the first it must serve. Only its clock differs, and a long outage moves that too. Heeding the coordinators' names without a sign of a copy would stall
each store whose coordinators get their new list before the new nodes run, and each survivor of an abandon. The same holds between a rightful restore of a lone store and a copy whose coordinators also have their old settings.
The test is `known_issue_a_volume_that_is_rolled_back_to_before_the_store_grew_denies_no_later_trace`.

**Cost.** A lone node takes no writes for its first second. A cluster of one opens its replicas again when it grows. A lone folder that was copied or moved answers 503 for absent IDs until a coordinator calls. The store's protocol went from 7 to 8.
