# A moved host kept another cluster's rules

**Found by** a tester, who moved a host from a trial cluster to production. It kept the trial's rules for good, since their date was later.

**Cause.** The host's copy of the fleet's rules named no cluster.

**Fix.** The copy ends with a comment that has the check of the cluster's key. Another cluster's copy is ignored, so the host awaits the rules like a new one. The comment goes last, so that 0.8.0 still reads the copy, also one that begins with a byte order mark. A copy of 0.8.0 counts as this cluster's, and is marked at the first start.

**Test.** `a_copy_counts_only_in_its_own_cluster_and_one_that_names_none_in_any`.
