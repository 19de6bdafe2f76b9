# A history that is dated ahead wins over a restored store (open)

**Found by** a tester of the store, as a lead. A test confirms it.

**How it shows.** Most clocks are a day ahead while all store nodes start. The clocks are mended, a backup is restored, and one node is missed. When that node starts, the restored ones exit. They keep their folders, and no read is wrong.

**Cause.** [Generations](given-up-history-won.md) are ordered by the time of their start, and the given-up one has the later date.

**Considered.** Dating a generation by the guard against jumps does not help, since a wrong clock usually comes with a reboot, which the guard cannot see across. Giving each restore a new era would let copies of abandoned nodes outrank the survivor.
Disregarding a generation from the future would shut out a rightful store whose clocks were mended, and the missed node's votes would still carry its term into each group. None was built.

**Test.** `known_issue_a_missed_node_from_when_the_clocks_were_ahead_takes_nothing_from_the_restored_store`.
