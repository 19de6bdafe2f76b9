# A restore lost kept traces, and named objects that were gone

**How it showed.** A tester restored backups that were a day or two old, and found three faults. Five of five kept traces read `expired`. After a class's retention was lengthened, every moved trace got 503. And the restored store's bucket could not be restored from.

**Cause.** The backup's manifest named parts that had been swept since, and replicas guessed from an object's age whether that was right. The kept traces lived on in a part that only later manifests named.

**Fix.** A restore [repairs the manifest once](../what-a-missing-object-shows.md), by the shard's latest record. It drops the parts that a leader has given up, copies back the traces that have outlived them, and refuses any other missing object. A sweep waits until the record has the manifest and the marks that it goes by.

**Cost.** A restore needs nodes that can read the bucket, and lists each shard's objects.

**Tests.** `an_old_backup_restores_its_own_log_and_the_traces_that_were_kept_before_or_after_it`, `a_restore_refuses_a_backup_whose_part_is_lost_and_then_goes_on_without_it`, and the rules `Rescue` and `SweepPublished` in `crates/archive/tests/lifetime.rs`.
