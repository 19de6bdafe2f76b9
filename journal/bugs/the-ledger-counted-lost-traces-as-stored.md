# The ledger counted lost traces as stored

**Found by** an audit of the journal.

**How it showed.** After a restore, hosts went on reporting the triggers that had stored a trace since the backup. The ledger's `stored` included them, though no read found them.

**Cause.** Such triggers had once stayed pending for ever, and the fix for that took the hosts' word.

**Fix.** The audit that found no commit for them now counts them as refused, with the reason `lost`. A fifth count would have broken the documented sum. The reason exists only in the API, since a ninth reason in every status would change five formats.

**Commits that were counted first.** If the fleet's group survives a shard's loss, it has already counted commits that are now gone. We first held that subtracting them would need a second copy of every shard's index.
But `lost` names no host, and a shard loses only the end of its log. So from cluster version 11 the fleet keeps each shard's counts by class in 64 stretches of positions, and the shard counts the one that was cut again.

The ledger also noticed such a loss only while the shard's log was still shorter than before. Otherwise it skipped the new traces at the reused positions. It now compares terms too.

What stays inexact is the oldest stretch, which expires whole, and a head whose body was lost: nothing records whether that head was counted before it became void.
A lone node whose shard alone is rolled back also leads a term twice. If an election comes before the next tally, the new commits pass for old ones, and `lost` is short by as many. That is by reading.

**Tests.** `a_trace_that_a_restore_has_lost_does_not_count_as_stored_or_pending`, `a_claim_that_no_commit_bears_out_counts_once_as_a_lost_trace`, `traces_that_a_shard_loses_after_they_were_counted_count_as_lost`,
`every_cut_is_counted_exactly_even_during_a_recount` and `no_expired_trace_counts_as_lost`.

A tester of this fix found that [a restart undid it](the-ledger-forgets-lost-traces-before-a-raise.md).
