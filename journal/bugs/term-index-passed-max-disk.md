# The term index passed `--max-disk`

Found by a tester of the store. With no new traces, a folder grew from 97% to 114% of `--max-disk`.

**Cause.** The term index is written two minutes after its traces, and never asked for room.

**Fix.** The indexer waits while the disk is 85% full, and merges only if the result fits below that too. It counts its own last
30 s of files, which the store may not have measured yet. The share is above the 80% at which slow traces are refused: a disk that
slow traces keep full would otherwise never be indexed.

**Cost.** On a fuller disk, searches scan the unindexed segments.

**Test.** `the_term_index_waits_for_room_on_the_disk`.
