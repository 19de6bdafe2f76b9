# A node that was late for an upgrade was shut out

**Found by** a review, and by a tester of the operator's tools. Of four nodes of 0.4.0, one started 45 s after the others. It counted as another cluster's, and 9 of 13 groups waited for it for good.

**Cause.** The cluster's ID was closed once every node with a place had saved it. The late node had lost its places in the layout, but not its votes.

**Fix.** The layout lists the members that had not saved the name when the ID was closed. A folder with no name at such an address takes it. Waiting for every member
would have been simpler, but one that never returns would leave the cluster open to any folder of 0.4.0.

**Test.** `a_member_that_is_away_while_the_cluster_is_named_joins_on_its_own_folder`.
