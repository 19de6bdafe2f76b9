# One damaged record cut off a log, or stopped a node

**Found by** a tester of the store, in five ways:

- A zeroed header on a lone node cut off 291 traces in intact entries.
- One unreadable sector ended a node at every start, though two others had the entry.
- A flipped bit in the fleet's log kept one node of three unready for ever, because the others had dropped the entry.
- The same flip stopped a lone node from storing.
- A lone node with a flipped bit in a shard could not grow: the new replicas waited at that entry.

**Cause.** Loading a segment ended at the first bad header, and passed read errors up. Repair knew two outcomes: another
replica's copy, or a blank if the group was a shard with one member.

**Fix.**

- A scan looks for the next intact header, and leaves a hole. Where the hole's ID is a guess, a replica with others still cuts its log and gets the rest from them, because Raft compares IDs. A group's only replica keeps everything, also across a missing segment.
- Other replicas answer with the entry, with the snapshot that replaced it, or that they lack it. When all lack it, a stand-in is applied and replicated: the pack itself if only blocks are damaged, a membership from the segment's table, a blank if there was no pack, and otherwise `Note::Lost`.
- After `Note::Lost`, IDs that the shard lacks get 503 until the entry expires. They used to read `unknown`.
- A replica whose small files stay damaged is rebuilt, if two others are current.
- Both copies of a small file lie in one sector. A lone node makes a new base from its oldest segment, and a lost vote is taken from the last entry. These two were found by reading the fix.

The report proposed writing the stand-in over the record. That would destroy intact blocks that the index still finds, so it is made anew at each read.

**Tests.** `damage.rs` among the store's cluster tests, and the holes in `disk/log_tests.rs`. Nothing in the project's tests makes a sector fail; the tester's script does, with a preloaded library.

**Cost.** On a lone node, a lost pack that was never indexed turns its shard's `unknown` into 503 for up to a retention.

**No fix is possible** for the traces in a damaged block or directory of a cluster of one: there is no second copy. The answer is now 503.
