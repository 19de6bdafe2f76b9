# A restored store left triggers pending

**Found by** testers of the operator's tools, in two ways.

- After the whole store was restored from a backup, the 60 triggers stored since stayed `pending`, while their hosts had none pending.
- With five nodes copied in turn under load, 95 of 240 triggers that fired *after* the restore stayed `pending`, though their traces could be read.

**Cause.** What a host calls stored is pending until the store counts the commit. In the first case that commit was gone. In the second, the fleet's copy was
later than a shard's, so the ledger's position was past the end of that log, and it skipped the commits that used those positions again.

**Fix.** A leader that a quorum confirms, and whose log ends before the ledger's position, answers from the start of its own term.
Every 5 s, if some host claims more commits than were counted, the fleet's leader has every shard confirm its end. What is still uncounted then is
committed as stored, on the host's word. That raises a count to a value, so committing it twice does no harm.

A refusal reason of its own was the first plan. It would have changed three formats, and been untrue: those triggers were not refused, and
a trace that expires or is lost after it was counted stays `stored` too.

**Tests.** `a_trigger_whose_commit_was_lost_with_the_store_does_not_stay_pending`,
`commits_are_counted_although_the_ledger_was_restored_from_a_later_time_than_their_shard` and `a_claim_stands_only_for_a_commit_that_no_shard_has`.

**Cost.** Under load, one round of heartbeats for each shard every 5 s. If a host's pool ends before the check, its lost commits count as `merged`.
