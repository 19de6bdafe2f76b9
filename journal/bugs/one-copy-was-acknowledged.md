# One copy was acknowledged in a cluster of several

**Found by** testers of the operator's tools. A store that grew to three at 78% full kept one shard on one disk, with
`missing_replicas` at 0. After two of five nodes were abandoned, five shards ran with one voter. One lost disk then cost 10 and 17 of 120
traces. Removing a dead node of three also silenced every alert.

**Cause.** The layout filled each shard to three in turn, until no room was left. A sole voter acknowledged alone. Abandoned nodes kept
their places for `--rebuild-after`. The count compared with the layout's places.

**Fix.** Every shard gets a second replica first. A sole voter takes no seals while another member is active. An abandoned node loses
its places at once. Every replica short of three is missing, if the cluster ever had three nodes.

**Tests.** `a_crowded_node_that_grows_to_three_gives_every_shard_a_second_replica`, `after_an_abandon_no_trace_is_acknowledged_with_one_copy`
and `a_dead_node_can_be_removed_beside_another_and_the_lacking_replicas_stay_counted`.

**Cost.** When a cluster of one grows, or after such an abandon, a shard takes no writes until its second copy has caught up. On a
large store that is as long as the copy takes, and triggers are refused meanwhile.
