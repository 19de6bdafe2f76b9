# A deleted Node left its provisional host

**Found by** a tester. A machine was built anew under its Node's name, and the Node was deleted within five minutes. The host `NAME.provisional-KEY` stayed silent, and every trace was `unverified`.

**Cause.** `remove-deleted-nodes` looked for one host of exactly the Node's name.

**Fix.** It judges every host whose own name is the Node's, each by its own last report.

**Test.** `a_deleted_nodes_provisional_host_is_removed_too`.
