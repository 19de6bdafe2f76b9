# A restore overfilled its nodes

**Found by** a tester of upgrades.

**How it showed.** Nodes with a fifth more room than the backup accepted it, built their indexes past `--max-disk`, and refused every error.

**Cause.** The check compared the logs alone with the whole capacity.

**Fix.** The command reckons the indexes from the directories of up to 2,048 packs of each shard. Logs and indexes may fill 90%. The term index is left out, since it asks for room itself.

**Test.** `the_smallest_disk_that_a_restore_accepts_has_room_for_its_indexes_and_for_errors`.

A fixed factor of 1.5 was the first idea. It would refuse to put a store that was 80% full back on its own disks, and be too small for tiny traces.
