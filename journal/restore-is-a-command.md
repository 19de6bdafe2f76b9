# Restore is a command

## The problem

Until 0.5.0 a restore meant copying data folders back, and the store guessed from inodes, from witnesses and from clock bits in Raft terms that this had
happened. The guess failed in four listed ways, in which a node that the restore had missed won. When it worked, later traces read `unknown`, and a
host that had joined after the backup was missing from verdicts. A store cannot note a loss that nobody has told it of.

## Where the restore runs

These were weighed by argument.

| option | why not |
| --- | --- |
| An offline command on each node's folder | The nodes must share one new ID, so the operator would carry it from run to run. A pod has no moment at which to run it. |
| A command to running nodes whose folders were put back | They run as the old cluster until the command arrives, and can meet a missed node meanwhile. |
| Restore one node, and let the store grow from it | One disk would have to hold every shard. |
| **Stream the logs to empty, running nodes, as `bootstrap` founds a cluster** | Chosen. It also restores onto other addresses, other zones and another number of nodes. |

The restore appends the entries of a group that was founded anew after an abandon. So `maybe_lost`, `maybe_lost_revisions` and `maybe_lost_shards` needed no new code.
Sharing those entries showed that an abandon of the fleet's quorum had left the roster undoubted too.

Nodes gather the logs in `restoring/`. Writing them in place was simpler, but a restore that failed would have left nodes that refuse to start.

## The new ID

The ID is random, and its `origin` is a hash of the backup's ID. Any process can so tell that one cluster replaces another, with no clock and no new stored field.
A coordinator then turns to one restored node against a running quorum of missed ones, and those exit. Two restores of one backup are not ordered: they
never mix, and [a coordinator leaves one for the other](bugs/a-second-restore-was-not-followed.md) only when its own has stopped, or is outnumbered. Ordering them by the time of the restore would have brought back the wrong clock that wins.

One trap: the witness rule compared generations without looking at the cluster. By reading, a coordinator's old sightings would have kept it from the restored layout for good. It now applies within one cluster.

## The backup

It copies each group's log from its leader, which repairs damaged entries as it reads them. That is one copy and no index, where copies of folders have three of each.
The fleet's group goes first, so the ledger counts nothing that a shard lacks. A pack's head can be in one shard and its body in another, so each shard is copied to a second barrier,
with only the bodies kept from between the two. `a_backup_has_the_body_of_every_head_and_a_restore_without_it_gives_the_head_up` forces bodies into that stretch.

The backup leaves out the IDs of expired traces, which only the index has. They read `maybe_lost` after a restore. Backups are not incremental. Adding to an earlier one would need the
stretch between its barriers cut off, and a failure would spoil the only good copy. Neither command's speed has been measured.

`Log::open` deletes segments that do not follow the log, so a restore reads through `ReadOnlyLog`. A test compares the backup's bytes and dates before and after.

## What inference could go

The aim was to delete the guesses. But 0.5.0's manual tells operators to copy folders back, and that must stay as safe as it was. So each guess was switched off in turn,
under the 37 tests of copies, old disks and identity, run once each with their patience cut to 45 s.

| switched off | tests that fail | what they show |
| --- | --- | --- |
| Witnesses (`view/restore.rs`) | 4 | A missed node from after an abandon wins, or a coordinator stays with it. |
| Inode stamps | 2 | Copies go on without a later one that starts last, and a copy that grows again denies traces. |
| Clock bits in terms | 5 | A node that was added after the copy wins, and the witnesses stop working. |

So none was deleted. They can go once a release refuses a folder that is a copy, and sends the operator to `restore`. Even then a store whose volumes are all rolled back would lose the witnesses' help.
