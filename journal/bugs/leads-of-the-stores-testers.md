# Smaller faults of the store that were found by reading

**Found by** testers of the store and its tools, as leads that they had no time for.

| what was wrong | fix | test |
| --- | --- | --- |
| Beside a slow node, a giant's chunks went to another shard. An abandon there could lose them before their seal, which was still acknowledged. | Chunks stay in their own shard, which checks for them. A slow follower so gets a giant's bytes too. | `chunks_stay_in_their_own_shard_beside_a_slow_node` |
| Removing a host that had long been silent ended its blind spot at the fifth minute of its silence, so `unknown` could lose its caveat at once. | It ends at the removal. | `a_silent_host_is_a_blind_spot_up_to_its_removal` |
| Each read of an absent trace went through the whole queue of refusals, up to 1.8 million, under the fleet's lock. A store that is short of room keeps that queue full. | The queue has an index, of up to about 100 MB. Not measured. | `a_traces_latest_row_is_found_until_it_is_dropped`, which checks only the index |

These were read and left:

- If a trace's second revision lost its body and its third did not, `kinds` counts the trace once, by the third, while a read gives the first. Both answers say that the shard may have lost revisions.
- A node that is killed beside a silent one could be trusted if the leader had seen it die within its lease. That rests on clocks, and says nothing of the shards that the killed node led, so writes would still stall.
