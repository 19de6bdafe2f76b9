# Pressure on one machine

## The problem

At full size, 0.7.0 stored fewer traces under pressure than at its capacity. The lab could not show that on one machine. Its overloads held coordinators to whole cores, so the agents ran out of CPU first, and its slow scenarios turned the export wait off.
A probe with capped links did show it, but needed root, a network namespace and a preloaded library.

## How to cap a coordinator

| Option | Verdict |
| --- | --- |
| A core for each coordinator | Rejected. Three then store over 12,000 traces/s, and three times that does not fit eight cores. |
| All on one core | Rejected. When one dies, the others inherit its time. |
| cgroups, or `tc` in a namespace | Rejected. Both need privileges. |
| **SIGSTOP and SIGCONT, by the process's CPU clock** | Kept. Overruns are carried as a debt, so a late governor does not raise the cap. Saturated coordinators used 97 to 101% of it. |
| **The lab's relay, on what a coordinator sends** | Kept. Only the outward way is capped, because the packs are there, 5.4 s after their admission. |

The relay first served its links in turn, so a ping never waited behind a pack. It now has one shared queue of 40 ms, as the probe's had. That changed no verdict in the one case that ran both ways.

## How to measure the capacity

The best rate of a ramp can be lowered by the product itself: a rule that admits 70% of the link would set its own bar. So the lab divides each five seconds' traces by the share of the caps that they used.
The ramp runs without the export wait, which would put a trace's cost and its storing in different seconds. That is a fair stand-in for links: with the wait, at a nominal 86%, the survivors of a zone's loss used 87% of their caps.

For CPU it is less exact. A coordinator is cheaper for each trace the fuller its batches are: it used 87% of its cap at half of the capacity. And the machine's speed varied with other work.
The ramp gave 2,966 traces/s, and twice that load then stored 3,163. **The CPU figures below are uncertain by about a fifth.** Taking the run's own best rate as the capacity was rejected, because traces that end their wait together inflate any short window by up to 14%.

## 0.7.0

One run each, on eight cores that compilers shared. The capacity was 2,830 traces/s with links of 6 MB/s, and 2,966 with a quarter of a core.

| Scenario | Links | CPU |
| --- | --- | --- |
| `pressure-zone` | **Passes**; the slowest trace took 7.9 s | 1 of 77,673 late |
| `pressure-slow` | 96.3% whole in 10 s | **Passes** |
| `pressure-twice` | 16% of errors; 6% of the capacity | **Passes** |
| `pressure-thrice` | 12% of errors; 4% of the capacity | 98% of errors; 86% of the capacity; pins of 3 s |
| `pressure-errors` | 44% of the capacity, with the player 7 s behind | 68% of the capacity; pins of 3 s |
| `pressure-stalls` | 26% whole; 77 refused; pins of 3.2 s | 70% whole; pins of 2.5 s |
| `pressure-burst` | **Passes**; the slowest trace took 18 s | Not run |
| `pressure-outage` | No error refused, but see below | Not run |

- **The collapse is deeper than the probe's,** which kept 12% of the capacity. The probe's "three times" was three times a load of 70%, so 2.1 times the capacity. Here the collapse also outlasts the overload: 16 s later, almost no new trace was in time.
- **The probe's failure after a zone's loss did not reproduce,** in two runs. No coordinator's round trip passed 131 ms in the run whose series I read. The probe's queue dropped packets of up to 64 kB, and its coordinators were also near their one core. I guess that one of those made them `busy`, and tested neither.
- **After five minutes' outage, 0.7.0 stores almost nothing.** For the remaining 60 s of the load each coordinator had 48 packs in flight on a full link, and sent several again each second. It recovered when the lab lifted the caps.

## Wrong guesses

- I expected scaled pools to cause no `evicted` gap. Their table of stored traces is shorter than a watch, though, and after a failover 2,242 complete traces of a sample got a later revision with `unverified (evicted)`. Hosts whose pools have filled may now have that gap. So these scenarios do not require that every trace ends `complete`.
- I first required 2 s of silence for the *cause* `unreachable`, as for the reason. A doubt has no cause for a late host, so any stall now explains one.
- Reading every trace back took four minutes. These scenarios read the misses and a sample for 10 s, and the sample stands for the unread traces that have gaps.

Pins are probed for 3 s after their trigger. A stall takes part of that, so `pressure-stalls` can overlook a slow pin, but cannot invent one.

## Light hosts

2,000 agents as processes took 17 to 19 cores at 16,000 traces/s, so the lab could not fill one coordinator.

| Option | Verdict |
| --- | --- |
| Scripted hosts that make up their answers | Rejected. They would have to follow every change of the protocol, and their answers could not be checked. |
| The lab links the agent's crate | Rejected. The tests of the store, the API and packs use the lab, so each change of the agent would rebuild them. |
| **The agent's own host, links and drain, a hundred to a thread, in a program of the agent's crate** | Kept. |

At 300 hosts and 1,000 traces/s, light hosts and ordinary ones gave the same bytes for a trace: 9,044 and 9,124 from coordinators, and 27,523 and 27,542 across zones. They took 1.33 cores against 1.86.
With 2,000 links at 4,000 traces/s, a coordinator sent 15.5 kB for a trace and its busiest thread took 20% of a core. The hosts took 4.0 to 4.8 cores and 15 GB.

**Light hosts are not very light.** The kernel had 9% of their profile, and the rest was the agent's own work, with no function over 7%. So they get cheaper only as the agent does. **37,500 traces/s and 10,000 links were not run,** and the first may not fit 32 cores yet.

They first drained their rings only at their turns. About one trace in 10,000 then skipped its wait, presumably because its last records were dated late. With drains on time, a run of 25,000 had none, and the hosts cost up to a fifth more.
