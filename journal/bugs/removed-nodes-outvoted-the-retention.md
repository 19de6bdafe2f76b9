# Removed nodes outvoted the retention

**Found by** a tester of the operator's tools. A store moved from three nodes with a retention of 20 s to three with 30 days, and the old ones were left running. One new node went down, and all 100 traces expired.

**Cause.** Expiry took the median of every listed node that answered, and a removed node stays listed while it does. The layout's record was guarded by a majority of all members, but expiry did not use it.
So one node that was down also turned a tie among four members into the shorter retention.

**Fix.** Removed nodes are left out of both medians. A retention below the recorded one takes effect only when a majority of all members has it. It needs no commit, so lowering it still frees disks that take no writes.

**Not taken.** Leaving a removed node out only once it is in no group: a group with no leader cannot say so, which would give the node its say back during each election.

**Tests.** `removed_nodes_that_still_run_have_no_say_in_the_retention` and `a_node_that_is_down_does_not_turn_a_tie_into_a_shorter_retention`.

**Afterwards.** A tester of this fix found that a member lost its say once its replicas had been rebuilt elsewhere, so the tie of four still ended with one death. It now keeps it until it is removed or abandoned, and many lost
members can so keep a retention from being shortened. Test: `a_lost_member_keeps_its_say_until_an_operator_gives_it_up`.
