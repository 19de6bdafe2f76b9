# What a lost entry can show

**The problem.** A callee had to call a silent host's request either an error or nothing, and to guess from arrival times whether the host was dead. Five tests of known issues showed both kinds of mistake.
One wanted `[0, 0]` triggers from the very calls for which a passing test wanted `[0, 31]`. On real processes, an agent that was paused for 13 s left an `error` whose second revision was complete with three 200s.
The guesses had grown to a spread of 18 s, a likely backlog of 20 s, a second wait of 45 s, a limit of a minute and a cap on calls. [This file](bugs/backlog-hides-a-lost-entry.md) has how each came about.

## The label

| Option | Verdict |
| --- | --- |
| `error`, and `slow` where unsure | The old way. Healthy requests stayed errors for good, and the real failures among the unsure ones were shed first. |
| Withdraw the trace when the host returns | Rejected. A stored revision never changes. |
| Clear it when the verdict is `complete` | Rejected. A bystander or a stock SDK keeps a trace `unverified` for ever. Clearing on "not `partial`" is worse: behind a stock SDK a dead entry is only a doubt. |
| The coordinator marks the trigger as cleared at the seal | Rejected. A later revision knows a stored trigger by comparing causes, and the mark would have to be undone for that. |
| **`undecided`, and `cleared` as a function of the triggers and the gaps** | Chosen. The revision that the host's return brings was being made already. |

Our first rule was "no gap names the host". Reading the coordinator's list of gaps showed two holes. Over 64 doubts share one gap with no host, so a dead zone would have cleared every trace behind a stock SDK.
And a host that also runs a stock SDK always has a `no_counts` gap, so it would never have cleared. So a gap with no single host blocks the clearing, and `no_counts` does not.
The price is that a request with an unanswered call to an outside API stays `undecided`.

A host that has consumed messages fires for every call that it made, so the lost host may have been an inner caller. The old label blamed "its entry's host" in all eight such cases that a stress test examined. The trigger now names the host, and the label claims no role for it.

## The time of sending

We had thought that a time needs a second version of the trail. But the format always allowed eight digits for a call's number, and clients used one or two. Eleven bits of seconds fit beside a count of 20 bits.

| In the agent's tests | Before | After |
| --- | --- | --- |
| A dead entry's backlog of 31 s, at one call a second | 31 as `slow`, after 45 s | 31, each as it comes |
| The same for 60 s, or 900 s | 0 | All |
| 6,200 calls in 31 s | 0 | All, and 1,024 of them at an error's priority |
| A live host serves 31 more requests and falls idle | 31 | Its last 2 or 3, and none if it is heard again |

The seconds are by the sender's boot clock, and the checkpoint already carried that clock. The coordinator passes on what it reads now, and the callee takes the latest time before the arrival that fits the 11 bits.
A lap is 34 minutes, so a loss is remembered for half of that.

Three things were not in the design, and came up while it was built:

- **A process in a time namespace** has another boot clock. All its calls would pass for old ones, and fire nothing. Its own agent sees the same numbers in the calls' records, so a checkpoint says whether they agree with its clock. A backlog in a ring looks the same for a minute, which only costs precision.
- **Calls with no time.** The plan was to fire them all at once. But a live host with older clients would then have had all its traffic flagged for 17 minutes. So they keep the wait for a pause of 10 s, and the cap of 4,096 now keeps the latest calls, where it used to drop them all.
- **A restarted coordinator never retracts a loss** that it did not declare. With a memory of 17 minutes, a healthy host's rare calls would have fired for that long. Telling every host of every pool that a new coordinator hears is 48 MB for 2,000 hosts, by calculation. The agent instead ends a loss on a call that is a minute late, if no link that reported it is left.

**What it costs.** A trail is up to seven characters longer. In a cold block a number takes five bytes and not one, so a call, its reply and the callee's beginning take about 15 bytes more in all, by calculation.
A host that serves on for over 20 s and then dies now fires only its list and its last 2 s. The old guess fired for all its calls if they ended within 18 s, and for none after a minute. A request that began in the silence and had been waiting for over 2 s is in neither set, and nothing shows that it was open.

## What a review changed

| History | Before | After |
| --- | --- | --- |
| An agent falls silent, its host serves 18 s more and dies. 0.7.0 stored all 16 of those calls as errors. | Only the last 2 s fired. | All fire if the pool died within 20 s. |
| One silent host has used the 1,024 triggers at an error's priority, and another dies 25 s later with 100 requests. | All hosts shared one allowance, which takes 17 minutes to fill. | Each has its own. |
| An entry returns with a failed span, and its `failed` trigger was refused or dropped. | `cleared` | `undecided`, by the means that already kept such a request from being a baseline. |
| An entry is paused and a consumer dies. The consumer's callee fires nothing, since the trace has an error's priority already. The entry returns. | `cleared` | `undecided` while any host is `crashed` or `unreachable`. |

Keeping every call of a longer silence was not built. A cut-off host with bursts of traffic would have all of it flagged, and the callee would hold a minute of its calls in memory.
So of a pool that lives on for 20 to 60 s, 0.7.0 kept up to 4,096 calls as `slow`, and we keep those of the last 2 s.

## Calls with no trail

A new trace's ID hides its pool's 24 bits of epoch.

| Option | Verdict |
| --- | --- |
| The bits in the clear, or a keyed hash of the pool alone | Rejected. Anyone who sees trace IDs could group them by host, and IDs would share their first digits. |
| A keyed hash of the pool and the random bits | Rejected. The agent would hash each stock span once for each remembered loss, and a zone has 670. |
| A secret multiplier as the mask | Rejected, though it is the fastest. It is linear, so IDs would give it away. |
| **The bits XOR a SHA-256 of the key and the random bits** | Chosen. One hash makes an ID, and one hash and a lookup read it. |

An ID keeps 72 random bits. A foreign ID names one of 670 lost pools once in 25,000 times, and its trace is then `cleared` or `undecided`.

Such a call is no sign of its entry's life, since a live inner service may have made it. If it put off the firing, a consumer that works through the dead host's messages would delay the real failures until they were evicted.

**Still open.** A young request whose ID came from outside. A call from dead A and one from live B then leave the same records. Telling them apart takes a message before every call, or span IDs that the roster assigns.
