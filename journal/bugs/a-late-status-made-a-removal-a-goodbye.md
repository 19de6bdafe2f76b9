# A late status turned a host's removal into a goodbye

**Found by** a tester who checked a record of clients' requests.

**How it showed.** A host died while its coordinator was cut off from the store, and was removed. When the cut healed, the ledger dropped the host's `unknown` stretch, and ten lost failures read `unknown` with no caveat.

**Cause.** The store took any newer status as a sign of life, and erased the pool's abrupt end. The host stayed out of the roster, and a host that is out with no abrupt end counts as having said goodbye.

**Fix.** A status still updates the counts of a host that has left, but only a registration brings that host back. Replicas must apply old entries as before, so a sync of version 11 says that it keeps removals. Until the cluster's version is raised, the leader drops such a status instead.
That screen alone would not do: a removal can commit between the screen and the sync.

**Test.** `a_status_that_comes_after_its_hosts_removal_does_not_make_that_a_goodbye`, in both versions.
