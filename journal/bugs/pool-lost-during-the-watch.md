# Late work that was lost with its pool left the trace `complete`

**Found by** reading, while fixing the same for a full ring. A message was delivered again to a host that then rebooted. Revision 1 stayed the latest, with no gap.
So it did if the host never came back, and for any loss once the sealing coordinator had died. A tester of the core showed both on processes.

**Cause.** Only a drop had stored traces judged again, and only by the coordinator that had called their roll.

**Fix.** A new pool is sent every round that the old one had not vouched for, and its answer puts those from before it in doubt. So does a host's leaving the roster
with no goodbye. An heir does the same for a dead coordinator's last minute, as each watch ends.

**Tests.** The last three in `watch.rs`, among the coordinator's tests, and the simulator's `check_late_losses`.

**Cost.** A reboot gives a revision, with an `unverified` gap, to each trace of the last minute. They take only the room that no other trace wants. A host that stays
away is listed only when it expires, after five minutes: listing it sooner would cost two revisions of every trace for each restart of an agent.
An heir does not know when a quiet coordinator died, so it may doubt a trace for a loss that came up to four minutes after its watch.

**Wrong guess.** The heir first left out every watch that its sealer had outlived. A tester of these fixes kept a host away past both, and no one gave the doubt.
The roster now tells the heir since when a host has been away.

**Still open.** A revision that only adds a doubt states a new watch, in which a loss gives no further one. Otherwise a fleet with a reboot a minute would revise every trace for ever.
See `known_issue_a_pool_lost_in_the_watch_of_a_revision_that_only_added_a_doubt_gets_a_gap`.
