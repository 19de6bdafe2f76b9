# Full disks never recovered

**Found by** a tester of the store. The first was suspected before, and had no test.

| seen | cause | fix |
| --- | --- | --- |
| Three nodes restarted full. Four groups had no leader, and nothing expired. | A full follower took a pack only from a leader that had committed in its term, which needed that follower. | A full voter takes packs whenever the voters with room are no quorum. Its leader proposes no new ones meanwhile. |
| A neighbour took the last byte. Three retentions later the node held 112 MB of expired log. | Expiry ran only on a writable disk, and had to write a base first. | A replica that waits for its disk deletes what expires. If the base does not fit, it first empties expired segments, oldest first. With no leader it finds the horizon by the leader's rule. |
| 130 s of refused slow traces took the disks from 80% to 99%. 60 of 60 errors were then refused. | Each record of refusals takes a page, and they were written up to 98%. | From 81% they wait in the fleet's queue, and stay counted. |
| One node's syncs took 3 s. With a retention of 10 s the others held packs 125 s old. | openraft purges nothing that it is sending, and the stream never ended. | The leader fails the stream once the follower is behind its base. |
| A full file system gained 696 index files in 30 s. | A failed save left its table, and was tried at every beat. | The table is removed, and the next try waits 5 s. |
| A rebuilt node kept packs for twice the retention. | A segment closed by its age on the disk, so a backlog shared one. | It also closes by the span of its entries' dates. |

A reserved file was considered for the second. A neighbour that still writes would take the room as soon as it was freed, and it serves only once.

While reading, one more was confirmed as possible: a follower took its leader's horizon past the end of its own log, so after `abandon` new
traces at those positions would expire at once. It now takes it only as far as its own committed entries.

**Tests.** `room.rs` among the store's cluster tests; `expired_segments_are_freed_where_there_is_no_room_for_the_base`,
`a_backlog_is_split_into_segments_by_its_dates` and `a_save_that_fails_leaves_no_file_and_loses_no_key`.

**Cost.** Above 81%, a refusal that a later commit overturns is corrected in the ledger only when there is room again, and not at all if 1.8 million
later ones push it out of the queue.
