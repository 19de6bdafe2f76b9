# Shedding before the queue

## The problem

In `fleet-overload` only 39 to 45% of the errors were whole in 10 s on a quiet machine, though errors alone are 5,400 a second and the tier stores 9,000. At full size, twice the storm had 2.7% of its errors in time, and 82% once [the collapse](late-coordinators.md) had ended.
Half of that storm's traces are errors. So its errors alone are a whole storm, and most of its slow traces must be refused.

## Where an error's seconds went

We read each thread's time on a core and in the run queue, beside the coordinators' rows. This run had ten cores of a shared machine, and 39% of its errors were in time.

| Place | What it showed |
| --- | --- |
| The busiest agents | Seven were runnable all the time, and ran for 9 to 12% of it. Nearly every walk, and every closing round, waits for one of them. |
| Admission | 300 to 600 MB were in hand, where 40 serve the steady rate. The limit hardly bound. It follows a quartile of the round trips, and a host that has sent nothing since its ping counts as quick. |
| The queue | 90,000 traces waited, and drew 15,000 holds a second. The first refusal came about 12 s into the overload. |
| Commits | They took 1.2 to 2.2 s once the first seconds' seals arrived. A trace's walk is only about half of its cost, so for 5.4 s the tier begins nearly twice what it can finish. |

We did not time the rings, the agents' offer queues or the sockets apart from their threads.

## The options

| Option | Result |
| --- | --- |
| **Bound the walks by the rate at which they end** | Built. It needs no word from a starved host. Healthy full-size runs had mean walks of up to a second, so the bound is no tighter. |
| **Once the tier keeps falling behind, have agents offer only the slow traces that fit** | Built. A refused trace then costs no pin, offer or hold. |
| Compute that share afresh from the walks that end | Failed. It swung between 1% and 100%, since a draining backlog looks like capacity and a starved agent hears a second late. The share now rises slowly and falls quickly. |
| Begin after 0.7 s in which more traces come than end | Dropped. By arithmetic a healthy storm whose walks take 0.55 s looks the same as it begins. Waiting lets in about two seconds of the overload. |
| Let the coordinator refuse a slow trace in place of its first hold | Not built. It cannot tell whether its peers have room, and an agent can. |
| Run coordinators and store nodes at a lower priority than agents | Not built. It would help only where they share a machine. |
| Shed errors too | Not built. It would lose errors that are now stored late. |

In the test's model, the backlog after a stall or an outage of the store grew again when its seals came due, and passed for a flood: 8,378 and 29,910 traces were refused. Traces that came meanwhile, or in a failover, are now left out of the count.

## What it gains

Each row is one run of `fleet-overload --hosts 120`. The two changes were not measured apart, and **no run has passed**.

| Version; machine; seconds | Errors in time | Stored traces in time | Stored a second | Late pins |
| --- | --- | --- | --- | --- |
| Before; quiet; 125, three runs | 39 to 45% | 21 to 37% | 9,300 to 10,800 | 95 to 166 |
| Before; crowded; 45 | 39% | 20% | 10,300 | 1,729 |
| The swinging share, begun only by a backlog, which took 5 s; crowded; 45 | 42% | 35% | 8,200 | 427 |
| The swinging share, begun after 0.7 s; quiet; 50 | 88% | 79% | 9,100 | 19 |
| The same, three at once, aiming at 0.6, 0.4 and 0.25 of the bound | 61, 70, 61% | 55, 62, 55% | 6,600 to 6,800 | 57 to 95 |
| The slow share, at three quarters of the load; crowded, twelve cores; 60 | 90% | Over 80% | 12,300 | 569 |
| The slow share; crowded, twelve cores; 90 | 95% | Over 80% | 7,900, of a steady 9,000 | 267 |

The crowded runs had 10 or 20 threads for the player, and got only seven to nine cores. Their player lagged by 10 s, so their overload began more gently and ended later than planned, and the phase after it had refusals.
In the last run the queue was nearly empty from 9 s after shedding had reached its full depth, and holds fell from 3,400 a second to under 100.

## At full size it shed a load that fitted

All those versions steered toward walks of 0.6 s. With churn at full size, walks took a second or more beside prompt hosts, since many only waited for a dead or stalled one. Four coordinators then shed to the end, on machines that were 30 to 50% idle,
and 3.6 million slow triggers were refused. The bound on walks also made queues by itself. Twice the storm fell from 89,000 stored a second and 82% of errors in time to 74,000 and 75%, on worse machines. Our wrong guess was that a long walk means load.

| Correction | In the model |
| --- | --- |
| Only a backlog lowers the share, which otherwise always rises. | With walks of 1.5 s after a flood, a minute's refusals fell from 201,741 to none. |
| Walks are bounded only while hosts answer 125 ms late. | Not measured alone. |
| A flood begins only at a backlog of 2 s of work, in place of 0.25 s or a surge of arrivals. | Not measured alone. |

The share now finds the capacity by reaching it. In the model's overload errors wait up to 0.3 s and slow traces 0.9 s, where no error waited before, and 95% of the capacity is used in place of 92%.
Slower rises, and also lowering the share for walks beside slow hosts, did not end that wait. **The corrected version has run only in that model and the tests.** It sheds later, so `fleet-overload` is probably worse than in the table.

## What still misses

- **The first seconds.** What was begun before the flood was recognised still starves the busiest agents, and then the store. Late errors and pins probably come from there.
- **Errors beyond the capacity.** At 90,000 traces/s on 32 cores, 45,000 a second are errors. With the swinging share the tier stored 18,000 to 32,000, and 0.12% of the errors were in time. Their queue drew up to 75,000 holds a second.
  The lab took 9.9 cores, and each of its busiest threads ran for 55% of the time. The busiest agents ran for 30% and waited for a core in the rest, and 13 rings overflowed. The storm of 50,000 was not run again.
- **A burst that lasts.** Fifteen seconds above the coordinators' or hosts' capacity now has slow traces refused, where some were stored late. On so small a tier `storm-twice` fails its gate for that.
