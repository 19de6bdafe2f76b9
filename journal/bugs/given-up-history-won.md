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

**Open.** A lone copy with its old settings that no node or coordinator calls still answers `unknown`. Nothing on its disk, in its
settings or in what it hears differs from a node that never had company, so it has no fix. The test is
`known_issue_a_copy_with_its_old_settings_that_nobody_calls_answers_as_if_it_were_still_alone`.

**Cost.** A lone node takes no writes for its first second. A cluster of one opens its replicas again when it grows.
