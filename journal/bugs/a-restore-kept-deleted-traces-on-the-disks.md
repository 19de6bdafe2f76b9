# A restore kept deleted traces on the disks for too long

**How it showed.** A tester saw by reading that a restore wrote segments of up to an hour, whatever `--move-after` was. A segment is deleted only with its last entry, so a deleted trace could stay an hour longer than promised.

**Cause.** A replica shortened its segments for the bucket as it opened, and the restore worked out its own limit.

**Fix.** `segment_limits` allows for the bucket itself.

**Test.** `a_restore_closes_its_segments_as_often_as_a_store_with_that_bucket`.
