# A lone copy took an emptied peer's word that the store had not grown

**Found by** a tester of the operator's tools.

**How it showed.** A store grew from one node to two and then three. The first got its copy from when it was alone, with `--peers` that named only the second. The second was empty, and the third away. The copy ignored the coordinator's `--stores`,
40 of 40 acknowledged traces read `unknown`, and the third node exited when it came back.

**Cause.** [A lone copy](given-up-history-won.md#a-lone-copy-with-its-old-settings) heeded a coordinator's names only if it had no peers, since a peer would tell it of any growth. An emptied peer tells it nothing.
That exception had been added so that a test passed, in which a coordinator ran during a rightful restore and named a node that was down. The two cases look the same to the node.

**Fix.** It heeds the names once every peer has answered and none has a newer layout. Until then it stays a copy that may have grown.

**Test.** `a_copy_whose_only_peer_is_emptied_waits_for_the_node_that_a_coordinator_names`, which failed without the fix.

**A changed test.** `a_store_that_grows_again_after_a_restore_takes_nothing_from_a_node_of_its_first_growth` now starts its coordinators once the store is ready, as docs/backup.md does. Its checks are the same.

**Wrong guess.** A test that abandoned the peer hung, and I took it that such a peer is not meant to be abandoned. That was [a bug of its own](silent-peer-could-not-be-abandoned.md).

**Still open.** With no coordinator running, the copy takes the empty peer in and goes on: `known_issue_a_copy_whose_only_peer_is_emptied_while_no_coordinator_runs_denies_no_later_trace`. The manual's restore of a lone backup into a grown store is the same to the node, and must become ready before a coordinator starts.

**Cost.** If a coordinator runs during such a restore, each node that it names must answer or be abandoned.
