# Revoking a pod revoked nothing

**Found by** a tester, who played the chart's pods as processes. After `init --revoke coordinator-1`, the lost pod's secret still stored traces, and its token opened a live coordinator.

**Cause.** `--revoke` took its word for a folder. Under the chart it is also a pod's name, and every pod of a role runs from one folder, so the key that was revoked had never been in use.

**Fix.** `init` knows the chart's pods by their addresses, `POD.ROLE.NAMESPACE.svc`. A pod's name revokes the folders of all its role's pods, since the secret may be made from any of them.
Revoking all of a role's folders in every cluster was rejected: on separate machines, one lost coordinator would cut off the others until each had its new folder.

**What it cannot know.** Outside the chart, `init` cannot see that a node was started from another's folder with `--name`. It says so where the role has several folders. A key from `backtrail certificates` is always exact.

**Test.** `revoking_a_pod_revokes_the_folder_that_its_role_shares`.
