# A coordinator keeps to a node that a restore missed (open)

**Found by** running the store's tests again and again on a busy machine. A test whose coordinator started together with the restored nodes hung in 5 of 12 runs.

**Cause.** The coordinator took the layout of the only node that answered, which was from after the backup and in which the restored nodes are abandoned. It gives a layout up only on the word of a live *witness*:
a restored node that was a member all along. That node was down. What the others say of it may be out of date, and they look just like abandoned nodes that have come back.

**Tried.** Nothing. Following them without the witness could send traces to nodes that really were abandoned, which would be a loss in place of a stall.

**Test.** `known_issue_a_coordinator_that_met_only_a_missed_node_finds_the_restored_store_with_a_node_down`.
