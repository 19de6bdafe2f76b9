# An abandon forgot the bucket

**How it showed.** A tester abandoned all three nodes of a shard. Its moved traces read `maybe_lost`, kept ones too, though the bucket had them. The shard then overwrote its record, so a restore from the bucket lacked them as well.

**Cause.** A shard that was founded anew knew its moves only from the log that was left.

**Fix.** It first reads its record. If that is ahead, the record's base replaces the log when no shard needs the log. Otherwise the log gets the record's marks, blanks, and the last move. Those entries have the term just before the refounding's, so none passes for an entry of the lost history, and a crash among them is recognized. Disks that were rolled back gain the same, if the shard learns of that before it runs.

**Cost.** Such a shard waits while the bucket is away.

**Tests.** `an_abandoned_shard_goes_on_from_the_buckets_record`, and the rules `ResumeFromRecord` and `SkipPositions` in `crates/archive/tests/lifetime.rs`.
