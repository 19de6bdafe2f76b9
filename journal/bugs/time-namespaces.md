# A process in a time namespace got a false `complete`

**Found by** a tester of the operator's tools, who tried a suspicion from the journal.

**How it showed.** Two services ran with their boot clock an hour ahead, while their agent was stopped for 10 s. Another host served a first try
and rebooted. Five of five traces were `complete` without it.

**Cause.** A visit is dated by its stamp on the boot clock. A stamp from after the record's arrival was cut to the arrival, so the time in the ring
was lost, and the request seemed younger than the other host's loss.

**Fix.** Such a stamp is of another clock, so the record is dated like one with no stamp: by the wall clock, which may only add to its age.

**Test.** `a_stamp_from_another_boot_clock_does_not_hide_the_time_in_a_ring`.

**What is left.** A clock that is ahead by less than the record's wait cannot be told from the host's, and makes the request seem younger by
that much. A restored container's offset is a difference of uptimes, so it is seldom that small.
