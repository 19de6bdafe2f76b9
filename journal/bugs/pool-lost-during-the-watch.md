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

**The second watch.** A tester of these fixes found that a revision which only added a doubt stated a new watch, in which a loss gave no gap. Keeping that watch would have a fleet with a reboot a minute
revise every trace for ever. Such a revision now keeps its base's `as_of`, and so states the watch that is still kept. The test is `a_revision_that_only_adds_a_doubt_states_no_more_watch_than_is_kept`.

**Closed traces.** The same tester saw by reading that a trace which `--all-calls-direct` spares the roll call was in no round, so no loss had it judged again. It is now in a round that does not ask about it.
A loss on one of its own hosts then lifts the declaration for that trace, since the lost work may have called any host. Late work that such a host said it had evicted was ignored too.
The tests begin `a_closed_trace_`. The first fix kept any stored doubt of those hosts, so a long request on a busy host was never `complete` (seed 60000928). That costs each host an empty round a second, and a read of each watched trace after a reboot. The lab's and the simulator's checkers took such a gap for needless, and now allow it in a later revision.
