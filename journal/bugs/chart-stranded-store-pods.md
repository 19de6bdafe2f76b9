# The chart stranded the store's pods

**Found by** the tester of keys and deployment. The manifests of 0.5.0 had no rule about zones, so three disks could lie in one. After the move to the chart, only one of the three pods found a node.

**Cause.** The chart required an even spread, and a disk cannot leave its zone.

**Fix.** The spread is required only of a store that has had that rule since its disks were made, and is otherwise preferred. Preferring it everywhere was simpler, but lets a new store begin in one zone.

Reading Kubernetes' rules for the spread showed a second case. A lost zone's nodes still counted as a zone with no pods, so at most one pod could start in each other zone. `nodeTaintsPolicy: Honor` leaves unreachable nodes out.

**Test.** The last two steps of `deploy/helm/check`.
