# A host that had long been dead was called `late`

**Found by** two testers.

**How it showed.** After a cut of 1 s of the coordinator, 49 of 138 traces called a host `late` that had been dead for 18 s.

**Cause.** The coordinator's own trouble made it count every silence afresh. The judges had been loosened to accept `late` wherever `unreachable` was true.

**Fix.** A silence that was overdue while other hosts answered promptly stays the host's own until it is heard. Such a host also stops counting for the coordinator's weight.

The history check, the lab and the simulator again reject `late` for a host that has been mute for over 2 s. The first and the last excuse it if a coordinator was in trouble during those 2 s. The simulator also does if no other host could be heard. That found [a second cause](a-waiting-seal-kept-a-dead-host-late.md).

**Cost.** None.

**Test.** `a_host_that_has_long_been_silent_is_not_late_after_the_coordinators_own_trouble`.
