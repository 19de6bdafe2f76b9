# A long export delay ended dismissal

**Found by** a tester. With a delay of 15 s, set as the manual says, 6.8% of the healthy requests were stored as errors, and 5 of 7 points had unattributed calls.

**Cause.** The first look came at 5.7 s whatever the delay, so as to keep the promised 10 s. A parent that was still in its SDK then passed for one outside the fleet, and the operation for one that is called from both sides.

**Fix.** All looks are put off by as much as the fleet's export delay exceeds 5.7 s. The coordinator tells its hosts that time, since a host knows only its own delay.

**Cost.** The 10 s give way. One host with a long delay makes every held trigger of the fleet wait. Roots and known entries still fire at once.

**Tests.** `a_look_waits_for_a_long_export_delay_and_hosts_are_told_so` and `a_trigger_waits_for_a_coordinator_that_waits_for_late_exports`.
