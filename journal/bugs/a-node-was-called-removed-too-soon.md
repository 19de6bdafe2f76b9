# A node with the only copies was called removed

**Found by** a tester of the operator's tools.

**How it showed.** During a move to three new machines, `backtrail status` at once showed the old ones as `removed`, with no replicas. Stopping them lost every trace.

**Cause.** `replicas` counted a node's places in the layout, which is only the plan.

**Fix.** For a node that is leaving, it counts the groups that still have the node, as `stores remove` does.

**Test.** `a_node_that_is_leaving_is_shown_with_its_replicas_until_others_have_them`.
