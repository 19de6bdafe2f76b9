# Time that the store cannot account for

## The problem

If the store's disks went back, and no coordinator or host outlived that, later traces read `unknown` with no caveat. [No record can notice it](a-rollback-that-nobody-declares.md): a store that was off and one that was put back have the same bytes.
But the answer need not depend on noticing. Whatever a rollback lost was stored after the last entry that is left.

## Options

| option | result |
| --- | --- |
| `maybe_lost` after every cold start | True, but a power cut would then look like a loss for three days, and searches would list every shard. |
| The new leader commits a note of the gap | It needs a cluster version, and a read between the election and the note denies the trace. |
| Each shard derives the gap from its own log | An idle shard purges the entries that show it, and its founding looks like a cold start. |
| **The fleet's group derives it as it applies** | Chosen. A new generation, or a sole voter's new term, already says that all voters started. The stretch runs from the last dated entry to the next, and is open until then. It needs no new entry, so it works before a raise. |

The fleet's group commits once a second while a coordinator runs, so the stretch is about the outage itself. A shard can go back further than the fleet's group. The ledger then finds that it lacks counted commits, and that adds a stretch with no beginning.
A read in the quarter of a second before that tally is not covered. Nor is a commit that the fleet's group had yet to count, if only its shard goes back.

**Cost.** Each restart of a store of one node puts a caveat on every `unknown` for one retention. An abandon that loses commits does too. A snapshot grows by at most 16 stretches.

## Pending traces that read `unknown`

A status names 16,384 pending triggers. The rest became a blind spot only once their pool had ended, so during a backlog they read `unknown` with no caveat. The same comparison of counts now gives a live host a stretch, which goes when its backlog does.
Naming them all was rejected: a status would have no bound.

## Trials

A coordinator that started in an outage took a trial restore for the store, unless the trial had heard the live cluster. Nothing at the restore can tell the two apart, so `restore` now requires `--trial` or `--replace`.
A default of either kind is wrong for somebody: one loses traces, and the other leaves a real restore unused in an emergency.

The mark is in the cluster's name. A field of the layout would be dropped when the backup has an earlier cluster version, and a pattern in the name's 12 random bits would make one in 4,096 earlier restores a trial.
So a trial's name ends in another hash. A coordinator of 0.7.0 still sees whose backup it is, and keeps its former guesses.

## Tests

`a_rollback_that_no_coordinator_or_host_outlives_denies_no_trace` used to demand a state other than `unknown`, which no store can give. It now demands a stretch around the lost trace's `stored_at`, and none on a new store.
Also `a_backlog_that_a_status_cannot_name_is_a_blind_spot_until_it_has_drained` and `a_coordinator_with_no_memo_takes_no_declared_trial_that_was_made_during_an_outage`.
