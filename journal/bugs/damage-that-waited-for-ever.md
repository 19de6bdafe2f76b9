# Two kinds of damage waited for ever

**Found by** reading, and shown by tests.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| In a cluster of two, a replica whose `base` had lost both copies stopped its shard until an operator removed the folder. | A replica was rebuilt only beside two current ones. | The only other voter will do, since nothing was committed without it. | `one_node_of_two_rebuilds_a_replica_whose_base_is_damaged` |
| A trace whose body was damaged on every replica of another shard kept its coordinator asking for it until it expired. | Only the trace's own shard was checked for lasting damage. | The body's leader is asked too. | `a_coordinator_is_told_that_a_trace_whose_body_is_damaged_everywhere_cannot_be_revised` |

## Two holes in that fix

A later tester of the store found both.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| One node of two had a damaged base and the only intact log, and the other an old copy. The first deleted its log, and up to 19 acknowledged traces read `unknown`. | Any partner with the pair's membership was trusted, though it had just started too. | The partner must have reached this folder's mark of what is committed. Otherwise the log is kept, and the shard waits. | `a_partner_stands_for_its_pair_only_if_it_is_known_to_have_what_was_committed` |
| A sole survivor of an abandon with a damaged base stalled every shard, and its log advised deleting the only copy. | Abandoned nodes counted as others that could rebuild it. | It mends the base as a lone node does. | `a_sole_survivor_mends_a_damaged_base_as_a_lone_node_does` |

## The mark lags

The mark can be half a second old, or more after a loss of power. So a partner that lacked only the very last commits still passed, and those read `unknown`.

**Fix.** The partner must have reached the end of this folder's segments. That alone would stall every pair whose leader died with a write under way. So a replica that may not delete its log now keeps it, and replaces only the base: it asks
a fellow for one that reaches its oldest segment. A shard's is made for exactly that position, and the fleet's is the fellow's present state. The usual hearing then picks the longest log.

That also ends a stall that showed on reading: after a restart of all three nodes, the other two waited to hear the damaged replica, which waited for them to elect a leader.

**Not taken.** The stateless base that a lone node makes for itself would give this replica of the fleet another roster than its fellows'.

**Tests.** `one_of_a_pair_keeps_the_only_copy_of_what_it_committed_after_its_mark` and `nodes_that_all_restart_do_not_wait_for_ever_for_one_whose_base_is_damaged`. Both failed without the fix.

A review found that a replica whose segment could not be opened then had no known end, and was never rebuilt. Its mark will do if the partner is running, since that one has not just started on an old disk
(`one_node_of_two_rebuilds_a_damaged_replica_whose_log_cannot_be_read`).

The same review showed that stall of three nodes with an unreadable segment, where no base helps. Such a replica is now emptied if all other voters answer with logs, at least two, and one has reached its mark. That is the loss of one disk, which the hearing covers
(`nodes_that_all_restart_do_not_wait_for_ever_for_one_that_cannot_read_a_file`).

**Cost.** One more call in the store's protocol. If both nodes of a pair have just started and one cannot open its segments, that one waits until its folder is mended or removed, since nothing shows that the other has the last commits (`known_issue_a_pair_that_restarts_goes_on_although_one_cannot_read_its_log`).

A tester of the operator's tools reached that stall with three nodes, by stopping them 4 s apart: the first to stop loses its vote, and so cannot stand in. Nothing was tried for it.
