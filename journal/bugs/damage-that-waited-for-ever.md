# Two kinds of damage waited for ever

**Found by** reading, and shown by tests.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| In a cluster of two, a replica whose `base` had lost both copies stopped its shard until an operator removed the folder. | A replica was rebuilt only beside two current ones. | The only other voter will do, since nothing was committed without it. | `one_node_of_two_rebuilds_a_replica_whose_base_is_damaged` |
| A trace whose body was damaged on every replica of another shard kept its coordinator asking for it until it expired. | Only the trace's own shard was checked for lasting damage. | The body's leader is asked too. | `a_coordinator_is_told_that_a_trace_whose_body_is_damaged_everywhere_cannot_be_revised` |
