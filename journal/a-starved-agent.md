# A starved agent's order of work, its CPU and its weight

## The problem

With five hot, starved hosts of 200, 99% of all traces must be whole in 10 s, and 99% of the other hosts' traces `complete`. In [`storm-starved`](starved-hosts-in-the-lab.md), d851fbb3 gave 90% and 0.2%.
All runs here are on 12 cores of a machine whose other cores were compiling, at 5,000 traces/s. A starved agent gets about what it needs, so a slightly slower machine changes the result greatly.

## The order of work

A turn drains the rings, reads its frames, sends a slice of pieces, and then [answers every ping and roll call](answers-ahead-of-pieces.md). Both halves of the slice now go by class. The half for owed pieces used to go in the order of the asks. That change was not measured by itself.

| Build | Seconds | Whole in 10 s | `complete` in 10 s, on other hosts | Verdicts; reads for a trace | Coordinators' µs for a trace; the control's |
| --- | --- | --- | --- | --- | --- |
| Answers first | 30 | 75.7% | 24.0% | 9.2; 0.60 | 559; 283 |
| The same, same seed | 25 | 89.8% | 99.9% | 8.2; 0.53 | 562 |
| Also with late hosts' gaps lifted by rulings | 25 | 99.2% | 100% | 2.1; 0.10 | 443 |
| **The same, three runs with fresh seeds** | 30 | 99.999%; 100%; 99.998% | 100% in each | 1.3 to 1.4; 0.02 to 0.03 | 425; 348, 342; 334, and 355; 322 |
| The same build, with no halving of slices | 25 | 78.9% | 56.9% | 4.6; 0.36 | 623 |
| The same again | 25 | 97.2% | 99.997% | 2.9; 0.18 | 478 |

The runs of 25 s had one seed and no control of their own. In the first run the machine was so busy that the player fell 6 s behind. Two further runs died when the machine ran out of memory.

**Answering first is not enough by itself.** The lab freezes an agent for up to 2 s at a time, and no order of work answers in that time. So nearly every first revision still names a late host, and only a cheap lift makes those traces `complete`.

**The halving stays.** We expected it to harm, since it cuts the pieces of a turn while the drain is not cut. Both runs without it were worse than every run with it. An answer leaves at the end of its turn, so a shorter turn is an earlier answer.

## CPU: nothing was gained

The goal was 0.42 of d851fbb3's CPU in a storm. In `storm --hosts 64 --rps 8000`, alternate runs took these cores for all agents, over 6 s each:

| d851fbb3 | This release |
| --- | --- |
| 2.14; 1.90; 2.50 | 2.14; 1.84; 2.41 and 2.09 |

So the agents cost no more than they did, and no less that these runs can show. The two profiles differ by under half a point in every function, apart from one loop that has another name. The storm of 25,000 traces/s does not fit on 12 cores.

| Share of the agents in a storm | Ordinary, 0.9.0 | Starved and hot |
| --- | --- | --- |
| Building a piece | 5.7% | 7.3% |
| Encoding it, without the facts and the digest | 5.3% | 3.9% |
| Copying | About 7% | 5.7% |
| The allocator's read of its free list | 4.5% | 3.4% |
| LZ4, for frames and for the pool | 2.9% | At least 4.0% |
| Finding a roll call's pins | 2.1% | 2.4% |

Most samples in those functions lie on a first load from a pin, a record or a template. So we tried to fetch those ahead. The variants ran side by side in one storm of 77 hosts, and changed hosts between runs. A fit for host, run and variant left a residual of 2% for one host.

| Change | CPU, against none |
| --- | --- |
| Fetch the pins and records of the next pieces | 1.000 |
| Fetch the next piece's records and templates while encoding | 0.996 |
| Fetch the pins that a roll call will find | 0.992 |
| Use released pins' memory again, fetched ahead | 1.000 |
| Do not fetch the next piece's buffer, as is done today | 1.014 |
| Slices of an eighth, so that a turn's data stays in the cache | 1.009 |
| Compress no frame for a short plain span | 1.000 |
| Compress no frame at all | 0.988 |
| Rest 100 ms between turns, and not 50 (one separate run) | 1.02 |
| A beat of 100 ms from the coordinators (one separate run) | 0.95, where runs differ by 15% |

**Our wrong guess was that a miss which is fetched ahead is saved.** None of these was kept. Neither the misses nor the cost of a turn can be taken out one at a time. What is left is to touch less: a record is copied into the pool, a piece, a group, a frame and the socket's buffer, and a pin takes over six cache lines.

At full size a hot agent that has fallen behind pays more for each piece, and 11 to 16% of its time goes to unfolding. A cold piece unfolds a whole segment of 4 KiB, and the cache of those holds 32 KiB until the next commit. A larger cache was not tried.

## A CPU weight: not kept

The SDK's `overhead` benchmark ran its storm on hosts of two cores, for 18 rounds with the agents at each weight. Nice −10 is nine times the usual weight. The services were built with little optimisation.

| Agents | They waited, for each second that they ran | The services' added wait for a core, µs a visit | Change in the median round's p99 | The control's |
| --- | --- | --- | --- | --- |
| Nice 0 | 0.62 s | 26 | +5.3% (+0.4 to +14.7) | −5.8% (−7.8 to +0.2) |
| Nice −10 | 0.38 s | 184 | +10.0% (+6.0 to +42.7) | +4.9% (+0.8 to +16.0) |

The controls show that the machine was too noisy to price the weight, and nothing here says that it is free. The agents at full size were short of time that a hypervisor or their neighbouring agents took, which a weight does not bring back. So the unit and the chart stay as they are.
The chart's `agent.cpu` of 100m is a weight already: on a full node it guarantees a tenth of a core, which is less than a hot agent needs in a storm.
