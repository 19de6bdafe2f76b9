# An empty node shortened the retention

**Found by** a tester of the operator's tools.

**How it showed.** A cluster kept traces for 720 h. Its nodes had no `--retention`, but for one with 24 h that was outvoted. When another's disk was replaced, the retention fell to 72 h for good, and 60 of 60 older traces were deleted.

**Cause.** A node with no setting and no layout gave the default as its opinion, and that made a majority for 72 h or less. An old layout could do the same.

**Fix.** The node that counts the votes works out such a node's opinion from its own layout. So only nodes that were given a shorter retention can vote for one.

**Test.** `an_empty_node_casts_no_vote_for_the_default_retention`.
