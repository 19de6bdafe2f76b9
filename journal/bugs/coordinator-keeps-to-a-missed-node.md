# A coordinator keeps to a node that a restore missed

**Found by** running the store's tests again and again on a busy machine. A test whose coordinator started together with the restored nodes hung in 5 of 12 runs.

**Cause.** The coordinator took the layout of the only node that answered, which was from after the backup and in which the restored nodes are abandoned. It gives a layout up only on the word of a live *witness*:
a restored node that was a member all along. That node was down. What the others say of it may be out of date, and they look just like abandoned nodes that have come back.

**Not taken.** Following them whenever they say so could turn a coordinator from a working store to nodes that really were abandoned.

**Fix.** A coordinator that had heard the restored nodes first would have followed them, so only the order decided. One that has never seen the fleet's group led in its layout's era now decides as a new one would. It has stored nothing under that layout.

**Test.** `a_coordinator_that_met_only_a_missed_node_finds_the_restored_store_with_a_node_down`, which failed without the fix. `restored_nodes_that_were_once_abandoned_…` starts its coordinator together with the nodes again.

**Cost.** None.
