# An idle host was shown as silent, and could be removed

**Found by** a tester of verdicts. With no fault, each of four idle hosts was `silent` for a moment every 10 s, and the removal of one was accepted.

**Cause.** An idle agent reports every 10 s, and a host was silent after 10 s, so the report's way to the store counted as silence.

**Fix.** A host is silent after 15 s.

**Test.** `an_idle_host_whose_next_report_is_on_its_way_is_up`.

**Cost.** A dead host is shown, and can be removed, 5 s later.
