# A restored store repeated an era, or gave way to a node from after the backup

**Found by** a tester of the operator's tools, trying the [fix for histories that were given up](given-up-history-won.md). In both cases a node that had been added after the backup
started on its own folder after the restore.

- The backup was of one node, and the store grew both before and after the restore. 69 of 360 acknowledged traces read `unknown`, and 20 gave another trace's spans.
- Two nodes had been abandoned between the backup and the restore. Both restored nodes exited, and asked to be emptied.

**Cause.** A new era was only the last plus one. So both growths had the same terms and leader, and Raft took two logs for one. In the second case the given-up history had the later era, which beats any start.

**Fix.** An era's first generation holds the time too. A layout of a later era is not taken if a node that it counts as its own runs in a generation that began later, and its holder exits.
A node that has logs, and that no member knows of, is not heard and exits. That covers a shard whose era rose without the fleet's.

At first the second test failed in most runs: the nodes were ready a moment before they had the layout of the new generation. Readiness now waits for that.

A tester of this fix found that it let two abandoned nodes pass for a restored store, if they started with a member that had missed the abandon. The layout now lists the members that have not
been in its era, and those prove nothing (`abandoned_nodes_that_start_with_a_member_that_missed_the_abandon_do_not_pass_for_a_restored_store`). And a restored node that had just started did not count itself, so it saved the missed node's layout.

The tester proposed to put the time above the era. Then two abandoned nodes that start together would outrank their survivor.

**Tests.** `a_store_that_grows_again_after_a_restore_takes_nothing_from_a_node_of_its_first_growth` and `a_restored_store_does_not_give_way_to_a_node_from_after_an_abandon`.

**What is left.** A restored lone node is the same as an old copy of one, and a store restored only on abandoned nodes is the same as those nodes returning. There the later era still wins,
and nothing is deleted, unless [they have seen the witness](missed-node-outlived-its-witness.md). [The manual](../../docs/backup.md#restoring) has every folder emptied first.
