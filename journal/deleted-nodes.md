# How an autoscaler's node leaves the fleet

**The problem.** The manual said that a host leaves when the Cluster Autoscaler or Karpenter removes it. The agent's `preStop` hook looked for their taints and said goodbye. That was never run, and it does not work:

- Karpenter's `IsDrainable` skips a pod that tolerates its taint, and the agent tolerates every taint. The hook never runs.
- The Cluster Autoscaler evicts no DaemonSet pod from an empty node by default. Where it does evict the agent, the DaemonSet starts another, which joins again and dies with the machine.

The host then stayed silent, and every later trace was `unverified` until a person removed it.

| Option | Result |
| --- | --- |
| Stop tolerating the two taints | A toleration cannot say "all but these", so nodes with a site's own taints would lose their agent. Empty nodes would still send no goodbye. |
| Let the agent watch its Node, and leave at the taint | The node goes on serving while it drains, and a scale-down can be called off. Traces would be `complete` without that host. The old hook had this fault too, so its test of the taints is gone. |
| Turn `inventory` on by default | This was the first plan. It clears a silent host outside the cluster, which is a false `complete`. It puts every trace in doubt while a new node pulls its image, and for good beside a virtual node. And it refuses a scale-in of over a tenth of the fleet until a person confirms it. |
| Mark each host as a node of its cluster, and scope the inventory to those | It needs a new field in the roster and a cluster version, and the other two faults remain. |
| **Remove a silent host whose Node was seen, and is now deleted** | Chosen. It acts on one fact about one host, so it needs no guard against long lists and says nothing of other hosts. |

The pod remembers the nodes in a ConfigMap, because its own node can be the one that goes. A PUT carries the version that was read, so two pods cannot undo each other. It takes its token from the store's secret, so the default install needs no new step.
A host that is heard two minutes after its Node's deletion is forgotten: its machine lives, and a later silence may be a cut.

**What remains.** Requests are `unverified` from the machine's end to its removal, which takes the Node's deletion, 15 s of silence and up to 10 s more. A node that comes and goes while the pod is down is not seen.

**What was run.** `deploy/helm/check` runs the pod's own script with its own account against a real API server and a real cluster. Three agents are killed, and only the one whose Node is deleted is removed. No autoscaler was run.
