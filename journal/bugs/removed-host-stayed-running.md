# A visit stayed `running` after its dead host was removed

**Found by** the tester who checked the clients' record, on 0.6.0.

**Symptom.** 20 of 20 traces said "the visit had not ended" for good, of a machine that had died and been removed.

**Cause.** The removal had each trace judged again, and the gap became `unreachable`. But a verdict on the same spans was stored only if it had fewer open gaps, and `unreachable` counted as the worse.

**Fix.** It is news that a host which is out of the roster is no longer `running`. A host that expires by its silence has such traces judged again too. A mere silence is still no news, or each stall would make two revisions.

A tester of the fix showed that it missed an heir. That judged the trace while the host was silent, found no running visit, and so did not judge it again at the removal. A verdict that is dropped now remembers the stored gap's pool.

**Tests.** `a_hung_visit_stops_running_once_its_dead_host_is_removed`, `an_heir_that_finds_a_hung_visits_host_silent_still_notices_its_removal`.
