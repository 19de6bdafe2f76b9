# Two gaps outlived their reason

**A hung visit stayed `running` after its host's reboot.** Found by a tester of the core. Only the pool's pin brought the trace back, and the watch had ended. A coordinator now remembers the last 4,096 such traces of each pool,
and judges them again when that is lost or its host has left. The test is `a_hung_visit_has_crashed_once_its_host_is_rebooted_however_late`. The list dies with its coordinator, and an heir renews only that of the last few minutes.
A tester of histories showed that: after a restart of the coordinators at seven minutes, the reboot changed nothing. So an agent now offers each pinned visit that has run for four minutes again whenever a link opens or closes.
That costs a roll call and a repeat of its records. The test is `a_visit_that_has_long_been_running_is_offered_again_when_a_coordinator_goes`.

**A gap from over an hour into a host's silence stayed when it returned,** if the coordinator had been replaced. Found by reading. The heir read back only the first hour, to bound its work. It now reads on until it has had
4 million seals, as many as it could hold. The test is `a_gap_from_late_in_a_long_silence_closes_though_the_coordinator_was_replaced`.
