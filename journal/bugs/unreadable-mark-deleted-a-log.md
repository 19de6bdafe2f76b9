# A replica that could not read its mark deleted the only current log

**Found by** a tester of the operator's tools, reading a change that was a few hours old.

**How it showed.** One node of three lagged, a second came back on an old disk, and the third had 15 s of I/O errors on a group's folder. That one then emptied the folder, and 40 of 40 acknowledged traces read `unknown`.

**Cause.** [A replica that cannot open](damage-that-waited-for-ever.md) is rebuilt if one of two other voters has reached its mark. An unreadable mark was `None`, and every log is at least `None`. The rule for a pair, ten lines below, had the check that this one lacked.

**Fix.** With no mark the replica waits. The function now takes a mark and not an option.

**Test.** `a_replica_that_can_read_neither_its_log_nor_its_mark_keeps_them_beside_two_voters`, which failed without the fix.

**Cost.** After a restart of all voters, a replica that has lost both a segment and its mark stalls its group until its folder is mended or removed.
