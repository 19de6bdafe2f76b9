# The chart's `web` Service was empty in a stall

**Found by** a tester, who played the pods as processes. All six store pods restarted and one could not. None became ready, though each served every stored trace. **This is open.**

**Cause.** A pod has one readiness. It decides both whether `web` leads to the pod and whether a rollout may stop the next one, and for the second a node must vote in all its groups.

**What was weighed.** With `publishNotReadyAddresses`, every rollout and every crashed pod would fail a share of all requests. A node that is ready in a stall would let a rollout stop more nodes.

**Test.** `known_issue_a_node_that_starts_in_a_stall_is_ready_for_reads`.
