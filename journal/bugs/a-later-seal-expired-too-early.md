# A moved trace's later seal expired too early

**How it showed.** Reading showed two cases. An error that was sealed in the last hour of a slow trace's retention expired with that trace's part. And with the bucket away for a whole retention, a rebuilt replica let a kept trace's third seal expire in its log.

**Cause.** A part was spared only for kept traces. The log was spared by following the index from the second seal on, and a rebuilt index lacks the seals that have moved.

**Fix.** `replica/bucket/sparing.rs` decides both by reading the log. An expired part of a shorter class is cut down to the traces that have a later seal, until that moves. The leader looks again as it commits, and counts the seals that are in flight.

**Cost.** With retention by class, a leader reads each pack's head once more. Such a trace can outlast `expires_at` by `--move-after`.

**Tests.** `a_seal_that_raises_the_class_just_before_its_part_expires_gets_the_longer_retention` and `a_rebuilt_replica_lets_no_later_seal_of_a_kept_trace_expire_in_its_log`.
