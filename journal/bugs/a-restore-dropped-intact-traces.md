# A restore dropped intact traces

**Found by** a tester of disks and the operator's tools.

**How it showed.** With one shard's folder missing, `--despite-damage` refused the other eleven. With one segment missing from a data folder, the restore dropped every later segment of that shard and reported nothing.

**Cause.** The reader ended a log at its first gap, compared a data folder's end with nothing, and wanted a log in every group.

**Fix.** The reader keeps every segment. Another copy supplies what the longest lacks, and an entry that none has counts as damaged. A log must reach the highest `committed` mark of any copy.
A log that lacks its start gets a base there, since stand-ins for it could number millions. A head whose body went that way is given up, and a giant that lost a chunk reads `maybe_lost`, not `expired`.
A read that merely fails, as with too many open files, now fails the restore and gives up no entry.

**Test.** The three in `crates/store/tests/cluster/damaged_backups.rs`. None has a failing read, or a body or chunk in a lost start.

A second tester found that the first fix still dropped a segment if *every* copy lacked its start, since it then began where the longest log does. It now begins with the earliest copy.
