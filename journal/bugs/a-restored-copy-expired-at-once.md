# A restored copy expired at once

**Found by** a tester of the operator's tools.

**How it showed.** Copies that were older than the retention were restored, and within seconds every trace read `expired`. They were of 0.4.0, or the last one had lost its file `time`.

**Cause.** The restore took the record of the agreed time from one copy, and with none, all the time since then counted.

**Fix.** It takes the record from any copy that has one, or else goes by the date of the newest entry.

**Test.** `a_copy_without_its_record_of_the_time_counts_no_time_since_its_last_entry`.
