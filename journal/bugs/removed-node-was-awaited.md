# Emptied nodes waited for one that was removed long ago

**Found by** a tester of the operator's tools. One of four nodes was removed, and stayed in the others' `--peers`. Later two of the three came back empty, and every group stalled until the removed node was abandoned too.

**Cause.** The fix for [an emptied quorum](emptied-quorum.md) has the survivor hear every node that it knows of, and the settings count.

**Fix.** A node that the layout has barred and no longer lists is not awaited. A sole voter still waits for it, since its disk may be from before that node joined again.

**Test.** `a_removed_node_that_is_still_in_the_peers_is_not_awaited_by_emptied_ones`.
