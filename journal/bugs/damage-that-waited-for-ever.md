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

The mark can be half a second old, or more after a loss of power, so a partner that lacks only the very last commits still passes. Comparing with the log's end would stall every pair whose leader died with a write under way.
The test is `known_issue_one_of_a_pair_keeps_the_only_copy_of_what_it_committed_after_its_mark`.
