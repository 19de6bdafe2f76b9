# The chart installed with no agent

**Found by** a tester. Where critical pods need a quota, as on GKE, `helm install` succeeded and no agent's pod was made.

**Cause.** The agents have the class `system-node-critical`, and the chart had no quota for it.

**Fix.** The chart makes one, whose limit is out of reach. Dropping the class was the alternative, but agents would then stop before their applications when a node shuts down.

**Test.** `deploy/helm/check`, whose control plane now demands the quota.
