# A callee's backlog hid the loss of an entry

**How it showed.** An entry's machine died, and one of its calls waited 3 s in a callee's accept queue. That callee fired no `entry_lost`, for this
request or any other of that entry. A call that left the queue after the loss had been acted on fired nothing either.

**Cause.** A call that began over 2 s after the entry was last heard was taken as proof that only its agent was lost. See [lost entries](../lost-entries.md).
A trail has no time, so the callee cannot tell when a call was sent.

| Option | Verdict |
| --- | --- |
| Drop the proof | Rejected. Every agent that is paused or killed for 4 s would fire errors on all its callees. |
| Take no proof from a request that the last checkpoint lists | Rejected. The requests of the entry's last second are not listed, and a backlog of 2 to 5 s delivers just those in time to count. |
| Put the time of sending in the trail | Not built. It settles the question at once and for any backlog, and changes the trail in every SDK and plug-in. |
| Fire once the calls have paused for 5 s | Rejected by calculation. It fires sooner, but a live host that calls once a second at random has such a pause within 20 s about one time in ten. |
| **Put the firing off until 30 s after the last sign of life. Drop it on a call after 20 s, or when the pool is heard again** | Chosen. The same host misses that window of 10 s one time in 22,000. The spans are still held at half the horizon. |

Coordinators now tell the hosts when a lost pool is heard again. Without that, an agent that was paused for 6 s would fire on each callee that
it happened not to call in the window. The news has the checkpoint's age, so a dead host's delayed checkpoint proves nothing.

The calls that wait are kept with their entry's loss as they arrive. A second search of the pool would have covered 30 s of records for each loss.
The price is one lookup for each call, in a map that is empty unless a host was lost in the last minute. That was not measured.
At most 20 s of calls wait, which is 5.8 MB at 9,000 a second.

**What it costs.** These traces are stored over 30 s after the death, not within 10 s. A live host whose pool stays silent for 30 s, and which stops
calling a callee within 20 s, now fires there, where one late call used to excuse it.
Only a time in the trail would remove these two.

**Tests.** `a_lost_entrys_requests_fire_on_a_callee_with_a_backlog`, which waits 25 s longer on its fake clock than it did as a known issue, and the four after it.

## A backlog of over 20 s

An audit of the documented limits found what was left: a call that had waited 20 s passed for a sign of life, and cancelled the firing for all of that entry's requests. We had thought that only a time in the trail could help.
But the list is a clock too. A dead host's unlisted requests all began within about two seconds, so their calls leave any backlog close together. A live host's are spread over its whole silence.

So the proof of life is now a spread of 18 s among the late calls of unlisted requests, and the firing waits until 10 s after the last call. For a live host that keeps calling, that is the same moment as before.
Coordinators now retract a loss for 90 s, and not 30, since a host can be in doubt for longer. A call after a minute fires nothing: a usual pool holds nothing of its request by then, and no retraction may ever come.

**That went too far,** as the tester of this fix showed. A live host with a killed agent served a batch of 300 in 6 s, 25 s later, and all were stored as errors. We had reckoned only with steady traffic.
So past 20 s the 18 s now need evidence of a backlog, which is a late call of a listed request. Without it the calls must lie within 2 s, and fire as `slow`: such a batch and a stalled callee's last second leave the same records.
The same tester found that a consumer's jobs were looked for on their sender's list, and so passed for signs of life. The caller's list now counts too.

**Cost.** A live host's batch of under 2 s is stored as slow, if it is that host's first call in 20 to 60 s of its agent's silence.

**Tests.** `a_lost_entrys_request_fires_though_its_call_waited_25_seconds`, `a_steady_backlog_fires_where_the_same_calls_of_a_live_host_do_not`.

## A backlog that drains slowly

A callee that took one call a second still fired nothing for a dead entry's last 31 requests, since their spread passed for a sign of life.

| History | What the callee sees |
| --- | --- |
| The entry sends 31 calls at once and dies. The callee accepts one a second. | 31 calls a second apart from a silent pool, and then none |
| The entry's agent is killed for good. Its service serves 31 more requests, and falls idle. | The same |

The spread decided for the second, which loses real failures. It now only lowers the class and lengthens the wait: if the calls end and the pool is still silent after 45 s, they fire as `slow`.
A host that keeps calling, or whose agent is back by then, still fires nothing.

**Cost.** The second history stores up to 4,096 healthy requests as slow on each callee. Without that bound, a busy host that came back with a new pool after 50 s would flag all its traffic of that time.

**Still open.** A backlog of over a minute, or a slow one of over 4,096 calls. To fire for calls of any lateness would flag every request of a quiet host for as long as its agent is down.
A time in the trail would settle it. A reader of 0.6.0 takes whatever follows the crumbs as the signature, so that needs a second version of the trail in every client. It was not built.

**Tests.** `a_dead_entrys_young_requests_fire_though_their_backlog_drains_slowly`, `a_silent_hosts_late_batch_of_a_few_seconds_fires_no_error_and_nothing_if_the_host_is_heard_again`, `known_issue_a_dead_entrys_requests_fire_though_their_backlog_lasts_over_a_minute`.

## The end of the guesses

**Fixed.** The time needed no second version, since it [fits in the call's number](../what-a-lost-entry-can-show.md). The spread, the lower class and the limit of a minute are gone, and so are the tests of those.
