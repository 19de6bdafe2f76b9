# A move during a backup lost traces

**How it showed.** A tester slowed the backup's disk, so that a shard moved while its log was copied. The backup and its restore both succeeded, and 756 of 859 acknowledged traces were gone.

**Cause.** The copy ends at a position that is fixed at its start. It takes the log's base in place of entries that are deleted meanwhile, which suits expiry. After a move, the entry that names those traces' parts lies past that position.

**Fix.** Once all shards are copied, each copy gets its shard's last move. Blank entries take the copy as far as that move, since a part can hold seals from any earlier position. Doing this last also covers a body that one shard releases after another's head was copied.

**Cost.** A backup grows by 4 kB for each entry between its start and the last move. Backups that 0.8.0 made are not mended.

**Tests.** `a_backup_has_the_traces_that_leave_the_log_before_it_has_copied_them`, and the rule `BackUpLastMove` in `crates/archive/tests/lifetime.rs`.
