# A node with slow polls answered 503 for traces that its peers had

**Found by** an audit of changed tests, which ran `python3 -m checks run store-slow-dead` on the defaults. It gave "acknowledged trace unavailable" in 2 of 2 runs, and in none with `--export-delay 0s`.
Every 503 came from the slowed node itself, within 0.6 s of its link's recovery, and said "shard 4 on store-3 is behind".

**Cause.** A status counts for 1.5 s from when it was asked for. Where a poll takes over half of that, the node has no status that counts for a part of each round, though every poll is answered.
A read that needed another replica's pack then found no node to ask, and gave up at once.

It showed only with the wait because of [a flaw of the check](tests-that-the-wait-had-weakened.md), which made the link far narrower.

**Fix.** While some node's status is only overdue, the read tries again, for up to 4 s. It still takes no pack from a node without a status that counts, since that may be of an older generation.

**Test.** `a_node_whose_polls_are_slow_still_reads_what_only_others_have`.

**Wrong guesses.** A crowded machine: the history has no stall over 0.1 s. The dead node: the short run ended before it was killed.

**Cost.** Just after a node falls silent, a read of a pack that no live node has gets its 503 about a second later. A search through such a node still lists the shard as unreachable.
