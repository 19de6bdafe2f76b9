# The chart stranded the store's pods

**Found by** the tester of keys and deployment. The manifests of 0.5.0 had no rule about zones, so three disks could lie in one. After the move to the chart, only one of the three pods found a node.

**Cause.** The chart required an even spread, and a disk cannot leave its zone.

**Fix.** The spread is required only at a new store's install, and is otherwise preferred. Preferring it everywhere was simpler, but lets a new store begin in one zone.

Reading Kubernetes' rules for the spread showed a second case. A lost zone's nodes still counted as a zone with no pods, so at most one pod could start in each other zone. `nodeTaintsPolicy: Honor` leaves unreachable nodes out.

The first fix kept the rule for a store that had always had it. The tester of that fix grew such a store while a zone was away, and its uneven disks stranded a pod at the next restart.

**Test.** The last two steps of `deploy/helm/check`.
