# What a missing object shows

Testers lost acknowledged traces wherever the bucket met a backup, a restore or an abandon. In each case a shard went on from an older manifest than the bucket had, and guessed from an object's age whether its absence was right.

## The options for a restore

| Option | Why not |
| --- | --- |
| Keep guessing, with each class's former retention in the backup | A kept trace's part is swept rightly, and the trace is still owed. |
| Sweep nothing that a backup names | The store does not know its backups. |
| Go on from the bucket's record, as an abandon does | See below. |
| **Repair the backup's manifest by the record** | Chosen. |

The third was the plan, since one function would have served both. It failed on paper in three ways:

- The record's moved range hides the backup's own log. If the backup is older than a class's retention, the record has dropped those traces, so the restore would lose what the backup holds.
- After an abandon, the record is of another history than the backup. Only the record's list of refoundings could show that, and it also lists damaged entries.
- The log must be padded to the record's end, at 4 kB an entry. For a month-old backup of a shard that holds another's bodies, that has no bound.

So a restore leaves the log and its moved range as they are. The record serves only as proof that a leader gave a part up, and as the source of the traces that outlived it. Those are copied into a new part with only the seals that the backup's log reaches, so no position is used twice. The same works across a second restore, from the record of the first.

That left the backup to be whole by itself, which is why it now [ends with its shard's last move](bugs/a-move-during-a-backup-lost-traces.md). An [abandon](bugs/an-abandon-forgot-the-bucket.md) does go on from the record, since there the record is the later state of the same history.

## What a tester found in the first version

- The repair went by the one record with the highest term. After the restore of an older backup that record is of a fork, so the newest backup was refused, or lost its kept traces. The repair now asks every record since the backup's cluster.
- With `--despite-damage`, any error gave the whole repair up, also one lost guide. Now only a bucket that cannot be reached at all does.
- A shard whose manifest was lost never moved again, where 0.8.0 had recovered after one retention. The leader now replaces such a manifest at that time, unless a kept trace is found nowhere else.
- The traces of a part that the repair dropped for damage read `expired`, since the index still had their keys. The move now notes that loss, and they read `maybe_lost`.

## What the model found

`crates/archive/tests/lifetime.rs` runs one shard through revisions, keeps, moves, expiry, sweeps, a missing guide and a backup. In every state it tries both restores and an abandon. Leaving out any of its eight rules gives a loss within eight steps, and 0.8.0 had only one of them.

It also broke the new design twice:

- A sweep waited only until the record had its manifest. A keep that was not yet published was then lost by a restore. The sweep now waits for the marks too.
- The restore copied back only kept traces. A slow trace that became an error after its move also outlives its part. The restore now copies every trace that had moved by the backup.

The first model let both traces be sealed in any order and released the log in a step of its own. It had 9.5 million states and ran for seven minutes. With one trace as a bystander it has 21,000, and runs in under a second.
