# An old goodbye cleared a host that had been back

**Found by** the tester who checked the clients' record, on 0.6.0.

**Symptom.** A host left, joined again, served and left again while one coordinator was cut off. That coordinator then stored 7 of 60 traces as `complete` without the host's spans.

**Cause.** The roster showed the same pool as departed before and after, so the coordinator went on answering roll calls by the first goodbye's list.

**Fix.** A departure keeps the number of its pool's last status, and a roster with a later one ends it. The agent sends that status to every coordinator with its goodbye, so the store has it whichever of them is in touch.
The roster's date would not do: it is up to 2 s late, and stands still while no coordinator runs.

**Tests.** `a_goodbye_does_not_speak_for_a_host_that_has_served_and_left_again`, `every_coordinator_that_gets_a_goodbye_gets_the_last_status`.
