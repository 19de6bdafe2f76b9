# A missed node captured the empty ones

**Found by** a tester of disks and the operator's tools.

**How it showed.** Two of three nodes were emptied for a restore and started in turn. The first joined the third node's cluster, the second followed it, and the restore refused both.

**Cause.** An empty node none of whose `--peers` answered took the cluster of any node that called it.

**Fix.** It joins a caller only if it names no node but those that the cluster has let go, or names only the cluster's nodes while most of them run.

**Test.** `a_missed_node_does_not_capture_empty_ones_that_start_in_turn`.

Asking whether the caller's cluster has a leader was the first idea. A leader keeps its claim for 2 s after its quorum has gone, which is longer than a restart takes.

**Cost.** An emptied node whose `--peers` name only itself or dead members no longer joins a cluster that has lost most of its nodes, since that is just what a restore looks like. It logs the callers, and joins once one is in its `--peers`.
