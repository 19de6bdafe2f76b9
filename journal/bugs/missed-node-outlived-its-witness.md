# A node that a restore missed ousted restored nodes while their witness was down

**Found by** a tester of the store, who also gave the coordinator's case as a lead.

**How it showed.** Three nodes were backed up, two were abandoned and replaced, and a fourth was added. The backup was restored without emptying the fourth. When that one started while the first node was down, or first
in a restart of the site, the other two exited as abandoned. A new coordinator took the missed node's layout, and kept it.

**Cause.** Those two look just like abandoned nodes that have come back. Only the first node shows the difference, since it has been in both histories, and only its live status counted. `choose_cluster` did not ask at all.

**Fix.** Each node saves the generation in which it last saw each member, and puts that in its status. A process that is in the restored history, or has no layout yet, takes no layout against which such a sighting speaks.
A coordinator that finds its layout given up asks for the restored one.

Two other ways were dropped. If the missed node exited on a sighting, an old one could make a rightful node exit: a member may start with abandoned nodes, and join the right history later. And waiting for the witness
without any record would let abandoned nodes that return run on whenever it is down.

**Tests.** `restored_nodes_that_were_once_abandoned_outlast_a_missed_node_that_they_meet_alone` and `a_coordinator_that_has_taken_a_missed_nodes_layout_turns_to_the_restored_store`.

**Cost.** About 40 bytes a member in each status and in the file `cluster`, which is saved once more for each member when a generation begins. The missed node runs on, unheard and without a quorum, until it meets the witness.

**No fix** is possible where the witness has never run since the restore: nothing then differs from abandoned nodes that return. They exit and leave their folders alone, as [the manual](../../docs/backup.md#restoring) says.
