# A lone node's silent peer could not be abandoned

**Found by** a tester of the operator's tools, and by a test of [another fix](lone-copy-trusted-an-emptied-peer.md) that hung on it.

**How it showed.** A backup from before the store grew was restored, with its current `--peers`, and the newer nodes were gone. The node waited for them, and `stores abandon`, which the manual gives for this, refused them as no members.

**Cause.** The command knew the members and the nodes that coordinators name, but not a node's own `--peers`.

**Fix.** A node that is alone in its layout lists its silent peers in its status too. One that is abandoned counts as having answered, so a copy then waits for the other nodes that a coordinator names.

**Test.** `a_copy_goes_on_once_its_silent_peer_and_the_node_that_a_coordinator_names_are_abandoned`. Its first abandon never succeeded without the fix.
