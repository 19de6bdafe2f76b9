# An abandon gave up more than the abandoned nodes held

**Found by** a tester of the operator's tools, in three ways. Two were holes in earlier fixes.

| how it showed | cause | fix |
| --- | --- | --- |
| Two dead nodes were abandoned while a third was off. A replica that had been replaced long ago founded its shards anew, and the third, with all 120 traces, exited. | Only an *emptied* quorum made the survivor hear every node. | Any group without a quorum does. The command names the nodes that are still awaited. |
| Three nodes started without their disks, and a dead fourth was abandoned. Their shards were founded empty, though it never held them. | Every group with no log was given up. | Only the abandoned node's groups are, and only if it ran empty or their other nodes are down too. A group with no leader keeps its places, so that they are still known after `--rebuild-after`, and the nodes share what was given up. |
| A copy from when a node was the only survivor of an abandon was started before its peers, which had joined again since. It acknowledged 48 traces, and lost them. | The copy's word that they were abandoned was trusted. | The file `cluster` holds its own inode and time of birth. A sole survivor that finds it copied waits until each abandoned node answers or is abandoned again. |

For the second, the first fix gave up every group that the abandoned node held. The tester's script still failed, since the dead node shared a shard with two of the unmounted ones.

For the third, waiting after every restart was dropped: that was [a stall](membership-commands-stalled.md) of its own.

**Tests.** `a_survivor_beside_an_abandoned_quorum_hears_every_node`, `abandoning_a_node_gives_up_no_shard_that_it_never_held`,
`abandoning_a_dead_node_does_not_give_up_the_unmounted_disks_of_its_shards_other_nodes` and `a_copy_from_when_the_others_were_abandoned_waits_for_them_until_they_are_abandoned_again`.

A tester of those fixes found two more. Places still moved at the first abandon, so a restart of the live nodes before the other abandons stalled the shard. And they moved while a group had a log and no quorum, so an heir with no copy
passed for a holder. Places now stay until the group has a leader. The tests are `a_shard_whose_nodes_have_long_been_dead_is_given_up_with_them_across_a_restart` and
`a_shard_without_a_quorum_keeps_its_places_also_when_one_of_its_nodes_is_abandoned_or_removed`.

A later tester found that `stores remove` still moved those places, so that the abandons which it then advises gave up nothing. It now plans by the same rule, and the last of these tests covers it.

`abandoned_nodes_that_start_with_a_member_that_missed_the_abandon_do_not_pass_for_a_restored_store` had a member down during the abandon, which now waits for it. That member now runs, and cannot save the layout.

**Cost.** After the loss of a quorum every silent member has to be started or abandoned, also one that was lost long ago. A sole survivor whose folder was moved, or is on a file system with unstable inodes, needs the abandons again.

**Open.** A volume that is rolled back keeps its inodes, so such a survivor still runs alone. Like [a lone copy with its old settings](given-up-history-won.md), it has nothing to tell it from a plain restart, and shares that known issue
(`known_issue_a_volume_that_is_rolled_back_to_when_the_others_were_abandoned_waits_for_them`).
