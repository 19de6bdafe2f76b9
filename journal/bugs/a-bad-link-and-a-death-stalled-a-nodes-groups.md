# A bad link and a death stalled a node's groups

**Found by** a tester. One store node could not reach a second for 36 s, and then died. The four groups that it led had no leader, though the other two nodes never stopped.

**Cause.** A leader judged by its own polls alone. So the sick node took a healthy one's vote, and was half of the pair that was left. The fleet's leader gave a member up for lost in the same way.

**Fix.** Every status already has that node's round trips. A node that another voter hears counts as behind, so it keeps its vote or gets it back. A member is not lost while most of the other live nodes hear it.
No message and no rule of the handshake changes, so the models are as they were. An abandoned node still loses its vote by the leader's own view.

**Cost.** A leader that reboots while it cannot reach a voter now waits for that one, and the other two go on.

**Test.** `a_leader_takes_no_vote_from_a_node_that_another_voter_hears`.
