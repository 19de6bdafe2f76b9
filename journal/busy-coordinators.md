# Agents pass a busy coordinator without asking the store

## The problem

With [weights](weighing-coordinators.md) alone, the gate for a coordinator at 200 Mbit/s held in one run of three, and the gate for one slow and one dead node in
one of two. I logged the limit ten times a second and ran both again at the quarter size (499d723). The link narrowed at 14.1 s:

| time, s | the slow coordinator |
| --- | --- |
| 14.4 | Its round trips are at 268 ms, and its limit has fallen from 268 to 67 MB. **It knows.** |
| 14.6 | Traces begin to wait. |
| 15.0 | It sends a fingerprint to every host for each of them: 6,500 a second, which is 16 MB/s of the link's 25. |
| 15.4 | Its peers' agents have the cut weight, and move traces. |
| 16.7 | It has 7,700 waiting, and stores 400 a second. Its link could carry about 2,700. |
| 19.1 | It has worked through them all. Nearly every one had been stored by a peer. |

So a second passed between knowing and acting: a sync, two reviews, a second sync and a flush. In that second the fingerprints took the link. With a
store node cut off as well, four pins took over 2 s, and 27 gaps blamed live hosts.

## Options

| option | verdict |
| --- | --- |
| Sync and review more often | Not built. A sync is a commit, and none gets through during an election. Promise 2 should not depend on the store. |
| The origin offers elsewhere if it has seen neither a release nor a roll call in a second | Not built. A slow store would double every trace's work. And the origin's own link says nothing of the others. |
| Pin waiting traces by a walk | Not built, though I had planned it. A walk is four round trips where a fingerprint is one, and it is needed just when round trips are long. It would also spend CPU, which is what an overloaded coordinator usually lacks. |
| One bit from the coordinator: "I am at my limit" | Built. |

[Passing work on](passing-work-on.md) had failed in 0.3.0, because a coordinator with a narrow link found itself idle. The delay-driven limit has removed that fault.

Three rules keep the bit from doing harm in an overload. They come from reasoning, and I did not measure each alone.

- **Only the second choice.** Otherwise the one free coordinator of six would get the whole storm until its own bit had reached the agents.
- **Busy lasts a second.** Coordinators near their limits would otherwise flicker, and each flicker would collect twice all that is in flight.
- **Only traces under 2 s old move, and only away from their first choice.** A whole queue would otherwise swing between two coordinators, and be pinned again at each swing.

A trace that moves is withdrawn from the coordinator that had it.

## What it gains

Quarter size, real machines, thinned. The machines differed between the two builds.

| case | p99, s: before | after | slowest pin, s: before | after |
| --- | --- | --- | --- | --- |
| A coordinator at 200 Mbit/s | 1.6, 3.0 | 1.1, 1.3 | 1.6, 2.5 | 0.4, 0.9 |
| The same, and a store node cut off | 2.7 | 2.4, 2.6 | 2.5 | 0.3, 0.4 |

In the run with 3.0 s, one machine with 50 hosts lost 60% of its CPU time to other work. The slow coordinator's queue peaked at 191 traces, against 7,700, and it was idle
2.4 s after the link narrowed, against 5.4 s.

## The first version made another gate worse

At first a coordinator was busy as soon as any trace waited, or one period's round trips were over their target. It dropped a withdrawn trace only if it had not begun it.

Then I cut off 2% of the hosts, a coordinator and a store node. The traces that wait for those hosts all fall due together, 5.8 s later, and that makes a short queue on one
coordinator. It became busy, and every trace that it had in flight was collected by the other as well. A second seal is a conflict, and a conflict makes the store read and
decompress a block. Commits went from 120 to 900 ms, which made the other coordinator busy in turn.

| build | p99 on unharmed hosts, s (gate 2.5) | store cores |
| --- | --- | --- |
| Busy for any wait | 2.6, 2.2, 2.9 | 3.7, 3.3, 4.5 |
| Busy only for 200 ms of slow round trips, and a begun trace is dropped too | 1.1 | 3.0 |

I changed both at once. The slow coordinator's case gained too: it was idle 1.2 s after its link narrowed, and the store took 2.3 cores, against 3.0 to 3.2.

With the store's reads batched as well, three runs of that case gave 1.0 to 1.1 s ([Performance](../docs/performance.md#the-storm-on-separate-machines)).

**Dropping a begun trace at any age was wrong.** A weight can fall when a trace is 6 s old and about to be sealed, and starting again made it late. The simulator found that in 109 of
2,000 slow seeds. Only a trace under 2 s old is dropped now.

**A wrong guess on the way.** I first blamed the lab. A poll and its hedge could both go to the dead store node, and one such poll held every sampled trace for 2 s. That fault was real, and
it had caused the "not readable in 10 s" findings. But the run after its fix had the worst p99 of the three.
