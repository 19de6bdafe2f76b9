# Membership commands stalled the store

**Found by** testers of the operator's tools and of the store.

| what was done | what happened | cause |
| --- | --- | --- |
| `remove` and then `abandon` of two dead nodes | "is not a member", and four shards stayed without a leader | A silent node left the layout while it still voted. |
| Removed nodes rebooted | They took 15 replicas back | Nothing remembered a removal. |
| A removed node was emptied and started | It stayed `leaving`, and was ready | Only silence ended `leaving`. |
| `remove` beside a second dead node | It never returned | It waited for every group to be settled. |
| The survivor of an abandon restarted | It stored nothing | Abandons were kept in memory. |
| A node restarted beside a paused one | Writes stalled | The paused one kept its vote for 30 s. |
| A lost node came back empty | It was ready with no replica | It had no places to wait for yet. |
| Two `bootstrap` commands at once | Both failed | "Already in a cluster" was an error. |

**Fix.** The layout keeps a bar for each removed or abandoned address, and a folder keeps the version at which it joined, which tells
an emptied one from an old one. A leaving node stays listed until no group has it. `remove` waits only for that, and fails with
advice when a group has no quorum. A node that is told to stop first has a silent voter demoted.

At first an abandon reached the disk only through the layout. A test that restarted the survivor at once then hung, so each node now also saves it as it is told.

**Tests.** `membership.rs` in the store's cluster tests.

**Left open then, and closed by [receipts](../killed-beside-a-silent-node.md).** A node that is *killed* and restarts beside a silent voter still waits for it. It cannot show that its disk is current, and the
silent node may hold the only other copy of what it acknowledged.

Three ways out were weighed. Each would trade the stall for a possible loss or a wider stall, so none was built.

- Trust a disk whose files have the same inodes in the same boot. A volume that is rolled back to a snapshot has both.
- Keep the last acknowledged position in shared memory, and trust a disk that reaches it. That helps only where no machine or container was restarted, and a mark that one container left behind would vouch for an old copy.
- Take a silent node's vote sooner than after 30 s. A node without its vote cannot help form a quorum when it is back, so every short pause followed by a crash would stall instead.

**Cost.** SIGTERM beside a silent node takes up to 4 s longer, and that node cannot help form a quorum until the stopped one is back.
