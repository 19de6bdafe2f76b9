# Handing over a lost history

## The problem

A node that went back to its days alone, unnoticed, acknowledges traces. When the newer nodes return their history wins, and those traces were only in the folder that the operator is told to empty.

## Options

| option | result |
| --- | --- |
| The lone history wins | It loses what the grown cluster stored, which is usually more. |
| A command that merges a folder | The operator has to know of it before emptying the folder. |
| Send the packs again as they are | A seal names its base only by number. A second revision would land on the other history's first, with a verdict that rests on spans which that lacks. |
| Send each pack with the places that may be written | Chosen first, and replaced below. A trace whose seal loses is left out of every later pack. Decrees follow in the log's order, so no doubt is dropped. |

The node stops serving, but keeps answering polls: the returning voters cannot elect a leader until they have heard it. It sends all that has not expired, since repeats change nothing and the point of the fork is not known.
That makes its exit as slow as a copy of its disk. If it fails, its last message says to start it once more.

## What turned up on the way

A lone node that was rolled back leads the same term again. If the other history had written more in that term, it holds every ID that the node used, and the check for a fork passes. The node would then keep other entries than its
fellows under the same IDs. This came from reading. A sole voter now also compares the date of its last dated entry. If the others have already purged that position, the fork still goes unseen.

## The second design: take the packs apart

Reading the first design gave four leads, and a test showed each one.

| What went wrong | Cause |
| --- | --- |
| A trace that both histories stored kept only the winner's spans. | Its seals lost, and nothing more was tried. |
| A seal ended a ruling's gap that it had never seen. | Its `heeded` is a position in the loser's log, and was read as one in the winner's. |
| Nodes of 0.7.0 took nothing. | The request that names places was new in version 12. |
| A pair lost the commits after its mark, if one log was unreadable and the other rolled back. | The folder was kept, and nothing read it again. |

A fifth turned up on the way. A ruling reaches only the seals before it. A coordinator that has moved to the winner rules there before its last seals arrive, so those stayed `complete`.

The first three have one cause: the pack went as it was. So the node now unpacks any pack that needs a change, and writes a new one with the ordinary request. The special request is gone.
A pack that needs no change still goes as it is, so only a few are decompressed. The same code reads a folder that was set aside.

**Merging.** We had rejected it, believing that a span which both histories collected would appear twice. That was wrong: readers already leave out copies, since hosts send them for every revision.
Nor does a merge need the skeletons. A revision with none makes later coordinators keep its gaps, as they do for a proof that was too large. The price is that a merged trace is never `complete`.
It lists the last gaps of both histories, so one can name a host whose spans the other had.

**The position in the rulings.**

| option | result |
| --- | --- |
| Map it to the winner's position of the same decree | The winner's own decrees before that position would pass for heeded, and no call of 0.7.0 lists them. |
| Keep it if the winner's changes to the trace are ones that the seal knew | A host that fell silent a second time makes no new change, so that silence would pass for heeded. |
| Leave the trace out of the decrees that it heeded | A handover that stops halfway leaves revision 1 falsely `complete`. |
| **Zero** | Chosen. It can only keep a gap that had ended, which is a known issue with a test. |

**Missed rulings.** Ruling again after the handover needs the winner's decrees too. So a seal that was still watched in the history's last minute gets a gap instead.

**The pair.** Waiting for the unreadable disk stalls the group and refuses errors. Noting a loss would turn every `unknown` into `maybe_lost` after any such reboot, and the cold start already puts a caveat on them.
So the pair goes on, and the commits come back when the disk reads again. If it never does, both copies are gone.
The test with the fleet's log found one more bug. A node that could not open one replica reported no capacity, so a pair's other shards refused errors as `store_full` until the mend. It now does that only if every group can spare it.

**Tests.** `crates/store/tests/cluster/salvage.rs`. The handover to 0.7.0 was run by hand, with its real programs as the two returning nodes. No test hands over a head whose body is in another shard, or has a real coordinator revise a merged trace.

**A damaged record.** A second reader zeroed a block, and then a header, in the lone node's log. The other traces came over both times. But a record with no header is read as a stand-in, which the handover skipped, and the node then said that the cluster had taken every trace. A stand-in now counts as a trace that is left.
