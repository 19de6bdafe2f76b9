# An heir knew too little of the time before it took over

**Found by** a tester of the core, in four scripts. Each had a coordinator's restart beside a host's absence.

| what happened | what showed | cause |
| --- | --- | --- |
| A host lost power during the watch and was down for 95 s. One of two coordinators restarted. | The traces stayed `complete` without their late visits. | The heir took an outlived watch as dealt with, unless the roster showed the host as absent *before it had dialled*. A surviving coordinator had always been dialled. |
| The coordinators restarted, and a host died late in the watch and stayed away. | The same. | The heir kept its batches, and read back, for five minutes. A watch can need one more than that: the host expires five minutes after it fell silent. |
| All coordinators were down for over five minutes, or a host that had expired came back together with them. | `unreachable` stayed, though the host had its piece. | The reading went by real time, while the fleet's clock had stood still. And the roster showed no sign of the silence once the host had registered. |
| A host left in order, and the coordinators restarted. | Every watched trace became `unverified` for good. | Only the coordinator that heard the goodbye knew that it was one. |

**The common cause.** An earlier fix had the heir guess the past from what it happened to see first. Only the store saw it all.

**Fix.** The store's fleet notes outages of the tier and each host's absences (`fleet/absences.rs`). A succession says from when to read, and since when each host was away.
The roster says whether a departure was a goodbye. The heir keeps its batches until each host has had its last look or has departed.

**Wrong guesses.** Counting back through a shard's log, with each pause cut to 2 s, needs no new state. But an idle cluster would then read week-old seals at each change of leader,
and doubt them after any reboot. The first version kept one absence for each host and counted 10 s of silence as one. An idle host reports every 10 s, so it would have been away for ever.

**Tests,** in the coordinator's `succession.rs`: `an_heir_that_the_host_has_dialled_notices_a_pool_that_was_lost_in_the_watch_and_no_later_one`,
`an_heir_waits_until_a_host_that_died_late_in_the_watch_has_expired`, `a_host_that_expired_and_is_back_before_the_heir_has_a_roster_is_collected` and
`an_heir_doubts_a_host_that_was_removed_but_not_one_that_said_goodbye_to_the_dead`. Each fails with its line of the fix taken out. The store's part has two tests in `absences.rs`.

**Cost.** A succession reads 30% more seals. The absences are in no snapshot, so a restart of all store nodes forgets the outages before it, and hosts that had come back with the same pool.
