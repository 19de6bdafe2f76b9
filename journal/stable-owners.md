# A trace stays with the coordinator that has pulled it

## The problem

At full size, conflicts rose from 5 to 12,000 a second just after the first cut in a weight. Each cost a second collection and a read from the store.

My first guess was a trace's two triggers, on different hosts, falling on either side of a change. That can touch only a fraction of a second's traces. The rows showed more: one weight fell to 28, and for the next six seconds the tier's conflicts came near that coordinator's whole rate.

The rules for [leaving a slow coordinator](busy-coordinators.md) were made when a trace was stored in 700 ms, so any older one was stuck. Now every trace is pinned for 6 s, and all of them moved, though they were sealed and only waiting.

## Options

| option | verdict |
| --- | --- |
| **A trace that is begun, and called or 2 s old, moves only from an owner with no weight** | Built, and [later eased](#a-narrow-link-with-the-wait) to a weight under 25. Queued traces still move, since nothing has been spent on them. |
| **A further trigger goes to the coordinator that is collecting its trace, even a busy one** | Built. |
| **No second offer between two full coordinators** | Built. |
| The old owner must agree to a move | Not built. A slow coordinator is slow to agree, and the pins cannot wait. |
| A host that is asked by two coordinators withdraws from one | Not built. It would undo moves that are meant. |
| A longer silence before pinned traces fail over | Not built. It spares about half of them in a false alarm, and makes the oldest late in a real death. |

## Weights moved for no reason

| fault | fix |
| --- | --- |
| One slow pack passed for a coordinator's commit time. | It is the median of 2 s, and a walk and commit of under 1 s count as 1 s. |
| Its rate was that of commits, which shows its work of 6 s before. | It is the rate of seals. |
| A sync that was 1 ms late counted as finishing nothing, which allowed any cut. | It must be 1 s late. |
| Coordinators that were cut in turn all sank, until a step of 5 doubled a weight. | The greatest is scaled back to 100 in each round. |

## What it gains

With three coordinators at 50,000 traces/s, one had 2,000 conflicts a second at the end of the storm before, and 2 after. That is one run each, with [the new bounds](three-bounds-on-admission.md), and the weights that were sampled afterwards had not moved.

A run on a crowded machine shows the agents' rules under moving weights. Three coordinators shared two cores at 20,000 traces/s, and their weights swung between 8 and 100. They had 2,120 conflicts in 269,000 seals.
That swing is the last fault above. Its fix is tested in the balancer's model.

At full size, on 7cdb0fe3, there were no conflicts, refusals or late pins. That commit also collects a trace for less, so the run does not show how much these rules were needed.

## What it cost

Counting a short delay as 1 s made a narrow link keep its weight for 4 s. `coordinator-slow-at-peak` (40 hosts, bandwidth) has no wait for a first export, and its p99 rose to 3.4 s against a gate of 2.
The floor now applies only where that wait hides the delay. The p99 was then 1.7 s, beside 2.2 s for 64dd4f9f. Each is one run on a crowded machine, and none had the wait.

## A narrow link with the wait

A settling trace costs its owner no CPU, but its seal has yet to cross that owner's link. At a third of the bandwidth, six seconds of seals take eighteen.
The weight fell to between 5 and 17 within 2 s, and reached 0 only after 7 or 8, when the oldest traces were already late.

| `coordinator-slow-at-peak --hosts 30 --slowness bandwidth --export-wait true`, on a crowded machine | Traces not complete in 10 s, in each run |
| --- | --- |
| 64dd4f9f, where traces leave under a weight of 50 | 0; 0 |
| They leave only at 0 | 924; 1,846 |
| **They leave under 25** | 27; 0, with an unoptimised build |

A quarter is just under the weight of 28 that moved a whole coordinator's traces at full size. No other threshold was tried.
In the run with 27, the weight stayed at 5 to 10 for three seconds. The late traces were probably the few that such a weight still owns.
