# A live host was blamed after its coordinator's pause, or while it changed its link

**Found by** the history check on a crowded machine: `everything` with seed 4 once had an untrue `unreachable` after a coordinator's pause. That history was not kept.
The same seed on two shared cores gave 14 traces in which three live hosts were `unverified`.

**Causes.** There were two, and the scripted hosts show both.

- The three hosts were going back from a relay to a restarted coordinator. A paused host had just woken, so those traces called the roll once more at their deadline, and such a roll call gives a host 250 ms. It lost that time with the old link.
- A named host is waited for until it has been silent for 5.8 s. That counted from its first unanswered ping, even if the coordinator had been paused since and the answer had gone with a closed link. A trace that
  came after the pause then gave the host up after a second. This fits the first report, but nothing proves that it was the cause there.

**Fix.** That roll call waits until half a second after a late host's link changed. The 5.8 s count from the end of the coordinator's own pause.

**Tests.** `a_host_that_changes_its_link_during_the_roll_call_at_the_deadline_is_waited_for` and `the_time_in_which_a_coordinator_was_paused_is_no_part_of_a_hosts_silence`.

**What failed.** Giving that roll call its whole second held a seal for a host that had relinked and then stalled, which another test forbids.

**Cost.** A seal can be up to 0.75 s later beside a host that relinks at its deadline. After a pause, traces wait for a dead host that they name, until their deadline.
