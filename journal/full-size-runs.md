# Full-size runs of the new coordinator

## The question

One machine of 32 cores now stores 25,000 traces/s from 200 hosts, all `complete` in 10 s. It cannot play 2,000 hosts at three times that rate: their pools alone take 750 GB.
So it leaves this open: **with 2,000 links on each coordinator, a real network and 150 s of storm, does any part run out before 75,000 traces/s?** The suspects are those that only a long, wide run shows:
full tables of watches, pools that evict, the term index, the ledger's pending triggers, and disks that write 125 MB/s each for minutes.

The smallest fleet that answers it has 6 coordinators of 8 cores, 12 store nodes of 4, a checker, and 56 machines of 8 cores for the hosts. Thinning would save only a third of the cores, since default pools need the memory anyway.

## The first run failed

Commit 87b17f48, `backtrail-lab machine … --hosts 2000 --stores 12 --coordinators 6 --phases 10,10,150 --check-seconds 15`, unthinned, with TLS and the two giants. One run.
The pools had 384 MiB, which was the lab's setting and not the product's default; the lab now uses the default. The machines were shared: two coordinators and a store node lost
27 to 30% of their CPU time to other work, and six machines of hosts over 20%. Their network is tunnelled, which took another core of each coordinator's machine.

| | |
| --- | --- |
| Flagged; stored; `complete` in 10 s | 11,430,000; 3,970,521; **18%** |
| Stored a second in the storm; in its best five seconds | 27,100; 64,700 |
| Triggers refused | 14.8 million of 24.3, with 4.9 million errors |
| Slowest pin | 3.4 s |
| Cores in the storm: agents, coordinators, store nodes | 88, 17.3, 18.2 |
| The same at 0.1% flagged | 68, 3.4, 2.2 |
| History in the pools | 28 to 88 s, with a median of 78 |

No part had run out of CPU: the coordinators' and store nodes' machines were about a third idle. The lab read back 0.5% of the traces before its time ran out, and found no false `complete` among them.
It did find 4,612 traces that read `unknown` and were not stored. The ledger had nothing pending, so these were probably refused and not named.

**What began it.** The first misses were sealed 5 s into the storm, without their wait for a first export. The busiest hosts are in a seventh of all traces, or 10,700 a second, so the wait
keeps 67,000 pins on each. A host asked for its pins back at half of its 87,000. Most traces touch such a host, so most were sealed with a gap and collected again 7 s later, from the store's disks.
That doubled the work. The store nodes read 100 to 170 MB/s each, commits slowed, and the limit on work in hand swung between full and nearly empty. This is inferred from the times and the arithmetic, since no metric says why a wait was skipped.

Our wrong guess was that the wait costs memory only on the coordinators. The busiest of 200 hosts at 25,000 traces/s is just under that bound, so one machine never showed it.

| option | result |
| --- | --- |
| Give pins back at 7/8 of the same room | 76,000 against 67,000 leaves no slack. |
| Leave a pin's trigger out of the journal | It would triple the room. But a restarted host could not offer a trace whose origin and coordinator had both died. |
| Take 20 MiB from the history | About 5 s less of it on the median host. |
| **Add 20 MiB to the default pool for pins, and give them back at 3/4** | Chosen: 164,000, which holds twice the storm. A quiet agent never touches those pages, though it reserves them. |

## Why it did not recover

A second reading of that run's logs and profiles, with the code, found more causes than the pins. **None of these fixes has been measured by itself**, on one machine or on many.

**The wait made the ledger six times as large.** Each status lists its host's pending triggers, and a trigger is now pending for 6 s. By arithmetic that is 900,000 in every second, or 19 MB/s of log and a state of 19 MB.
The fleet's group made a snapshot whenever a 2 MiB segment closed. So it encoded and synced its whole state in every beat, on the node's only thread for Raft, just as the polls arrived.
Syncs also sent each trigger with its four field names.

What was seen: the first four takeovers, from 9 s into the storm, were from nodes of that group. Their Raft threads were 50, 59 and 64% busy, and the other nine nodes' 25 to 44%. Those three nodes were not profiled, so the snapshots' share is inferred.
The logs have 181 takeovers and leave others out. All twelve nodes lost a lead, and the one that lost most CPU was no likelier to than the rest.

| option | result |
| --- | --- |
| **A snapshot only once the log is eight times the last one, or 1/256 of the disk** | Chosen: about one in 8 s. A restart replays up to 150 MB. |
| **Lists of triggers and refusals without field names** | Chosen: about 21 bytes for a trigger, in place of about 55. |
| **Two threads for Raft on every node** | Chosen. It gives back part of [an earlier gain](waking-less.md), where four threads cost 12 to 29% more than one. |
| **Wait 3 s before replacing a leader whose only fault is round trips under 250 ms** | Chosen. A takeover delays its shard by up to a second. A leader that lags on writes is still replaced at once. |
| List only the triggers whose trace is not yet settling | The ledger would call the others refused if their origin died, though their traces were stored. |
| Send only the changes in each list | Not built. It would cut the log to a third or less, but needs a new entry and a way to recover from a lost status. |

**The limit swung with a period of 12 to 20 s.** Commit delay cut admission, but the store saw that cut only after the 5.4 s wait, by when the limit had probably reached its floor.
The weights then moved that coordinator's traces to its peers. That is why work in hand fell to a few thousand beside a full queue and idle cores. Commits now admit traces while only the store is slow.
The queue holds 20,000 at 2,000 hosts, or 1.6 s of a coordinator's share, so each swing refused errors.

**The disk reads were probably of stored revisions.** The profiles show blocks being decompressed and their evidence decoded. The term index begins after 120 s, but the reads began at once.
The lab's polls use only the index, and check no directory. In the 1.1% phase the nodes read about 120 kB for each request that ran on. At that price 100 to 170 MB/s is 10,000 to 17,000 reads a second.
No metric said whether revisits, late triggers or conflicts asked for them. These reads ran at Raft's priority, on up to 500 threads. They now use the readers' threads and connection.
The lab's polls still cost the store CPU: index lookups lead the readers' profile, and the report counts them as collection.

**Requests that ran on were rarely judged again.** They were 4.6% of the traces, and 0.4% of them were `complete` in time. Revisits stopped for any period in which a trace or a giant's grant had waited, or a delay was at two thirds of its target.
A healthy storm on shared machines has all three, and after 45 s the gap stays. These revisits now give way only to a queue that has stood for 350 ms, or to a store past its target.

**The `unknown` traces were refusals that the ledger's queue had dropped**, by inference. About 100,000 triggers were refused each second. A tally handed on 100,000, but waits up to 2 s for a shard that changes its leader, and the queue holds 1.8 million.
Each node also remembers the last 1.8 to 3.6 million. That fits the examined ones, which were mostly fired between 60 and 115 s of 170. They were 13% of the unstored traces that were read.
A tally now hands each shard 32,000, or 384,000 in all. Twice the storm can still outrun that while a shard is slow.

**TLS handshakes were a symptom.** They took 0.4 to 2% of the samples. A call with a pack closes its connection when it is given up or overtaken, as at each change of leader.

**The lab fell behind on machines that lost their CPU.** One machine of hosts lost 30 to 52% for a minute at a time, with under a tenth idle. Its callers give up after 1 to 2 s, which fits the 6.8 million lost calls and the 9.6 s of lag.
Every planned request was played. But a lost call makes its request run on and can leave it a true gap, so the load was harder than planned. The report does not say which machines lagged.

### The other bounds

By arithmetic, at 19,000 traces/s on a coordinator and 10,700 on the busiest host.

| What | Needed | Bound |
| --- | --- | --- |
| Settling traces; their spans | 114,000; 570 MB | 375,000; 1.6 GB |
| Traces stored lately, in each of four parts | 142,000 | 400,000 |
| Revisits a second | 880 | 2,000 |
| Triggers in one sync | 40,000 to 60,000 | 200,000 |
| Pending triggers that the busiest host names | About 10,000 | 16,384. In twice the storm the rest are only counted. |
| A giant in its part | It leaves in chunks, within half of the part's limit | |
| Passes over all 67,000 pins | One for each status, one in 3.3 s for weights, and one when a link falls silent or returns | |
| Work in hand, at 0.8 s for walk and commit | 300 MB | It rests at 268 MB, and grows to 1 GB only while traces wait. **Tight.** |
| The queue, when a coordinator stalls | 19,000 for each second | 20,000, and 10,000 slow traces may be held in 15 s. **Tight, and unchanged**: more would cost 10 kB of fingerprints each. |
| A lookup of a trace that is not stored | Passes all 900,000 pending triggers under the fleet's lock | **Unchanged.** A few dozen a second would delay syncs. |

## The second run failed too, at twice the rate

Commit e7f5f1dd, with the same command but `--check-seconds 25`, and default pools. One run, on new machines. A test of 3 s beforehand showed at most 10% of stolen CPU time, and told us nothing:
in the storm one store node lost 43%, two coordinators 12 and 17%, and two machines of hosts over 20%. Several fixes went in together, so this run does not say what each gained.

| | First run | Second |
| --- | --- | --- |
| `complete` in 10 s; whole | 18% | **69%**; 74% |
| Errors whole in 10 s | | 92% |
| Stored, of 11.4 million | 4.0 million | 8.8 million |
| Stored a second in the storm | 27,100 | 56,500 |
| Triggers refused; errors among them | 14.8; 4.9 million | 4.9; 0.42 million |
| Cores in the storm: agents, coordinators, store nodes | 88, 17.3, 18.2 | 99, 22.4, 18.7 |
| Between nodes | 2.1 GB/s | 2.9 GB/s |
| Pins that the lab found late, and those that it probed | 187 and 4,552 | 2,381 and 12,033 |
| History in the pools | | 19 to 55 s, with a median of 53 |

The lab read back 1% of the traces, and reported no false `complete`. It called 12,709 gaps untrue. The wide request and one giant were whole in 8 s, and the other giant in 10.3 s.

In the seconds that we sampled no wait was skipped for want of room, so the first cause has ended. The tier stored 70,000 to 80,000 traces/s from the 9th second of the storm to the 21st, and then fell behind. The counts point to these, in order:

| lead | evidence |
| --- | --- |
| Traces are collected twice once any coordinator queues. | Conflicts rose from 5 to 12,000 a second in the same three seconds in which queues formed and weights fell. Each costs a read of the stored trace, and those reached 28,000 a second. |
| A fifth of the settling traces are reopened. | 12,000 to 24,000 a second, against about 6% of extra verdicts on one machine. The lab's slow machines may cause much of that: 2.7% of the requests ran on for over 5 s, and its player was up to 10 s behind. |
| The store costs 250 µs for each flagged trace. | That is nearly three times its cost on one machine, and includes the lab's polls. The mean commit rose from 0.3 s to 1 s after 80 s of storm. |
| The disks are barely large enough. | Each had 24 GB free, and 13,906 slow triggers were refused as `store_full` although a quarter of the traces were never stored. A whole storm needs smaller traces or more room. |

## The third run's question

One machine is full at 50,000 traces/s, and has neither stolen CPU time nor a storm long enough to fill a disk. So: **do stable ownership, smaller traces, cheaper lookups and notes hold 75,000 traces/s for 150 s, and if not, what gives way first?**
The store nodes' machines now have 8 cores, since their tunnels took one of 4.

The lab changed too, since it had made its own load harder than planned. It batched every call for up to 8 ms, which stretched a request of 300 visits over 4 s; requests of 64 visits or more are no longer batched.
And its flagged requests shared threads with the unflagged ones, so a machine that fell behind lost its peers' calls. They now have threads of their own.

## The third run stored everything, and failed on `complete`

Commit 7cdb0fe3, with the second run's command. One run, on new machines.

| | Second run | Third |
| --- | --- | --- |
| Stored, of 11.43 million; triggers refused | 8.8 million; 4.9 million | All; none |
| Whole in 10 s; `complete` in 10 s | 74%; 69% | **99.998%; 85.6%** |
| Stored after, p99 | 11.4 s | 7.6 s |
| Slowest pin | 3.4 s | Under 1.9 s |
| Conflicts a second | 12,000 | At most 40 |
| Cores in the storm: agents, coordinators, store nodes | 99, 22.4, 18.7 | 95, 19.9, 11.2 |
| Between nodes, for a trace | 39 kB for each flagged one | 34 kB |
| Disk for a trace, from one node's | | 18.7 kB: logs 14.8, term index 3.5, index 0.35 |
| Requests that ran on for over 5 s; lost calls | 309,000; 2.9 million | 618; 62,000 |

The lab read back 2.2% of the traces, and found no false `complete`. The giants and the wide request took 6.5 to 7.1 s. Several changes went in together, the lab's among them, so this does not say what each gained.

**One host that stalled for 2 to 6 s cost every trace its verdict.** In the misses that name it, it was one of the busiest hosts. We infer that its agent had too small a share of a saturated machine, which played 35 other hosts too.
A host that was stalled at a seal's deadline was not named, in case only its relay had stalled. Each such seal took the gap for a first export, and was then read back and judged again.
That came to 40,000 a second against room for 12,000, and the backlog outlasted the storm. By then the busiest hosts had forgotten those requests, so some gaps stayed for good.
This broke the design's rule that one host's trouble costs work only for its own traces.

| Option | Result |
| --- | --- |
| Hold the seals until 9 s | Not built. It would spend the 3 s that a commit needs across a store's election. |
| A ruling that lifts the nameless gap | Not built. It needs a new stored change, and tells on-call less than a name does. |
| Name the host unless its link is relayed | A coordinator cannot tell without TLS. |
| **Name the host once 1,000 traces are settling** | Chosen. One ruling then lifts the gap when the host answers. A quiet fleet still blames no host for its relay. |

The lab's threads for unflagged requests now also give way to the agents. A real host has its own cores, and the report says what share of the requests was played.

## The next runs' question

**Do the other rows hold at this size:** churn with a rolling restart, the loss of a zone, a lost disk, and twice the storm? Each has passed or run on one machine at a fifteenth of the rate or less, where no backlog of corrections can form.

## Six more runs: a healthy tier holds, and a saturated one collapses

All ran on one set of machines, once each, with the code of c6b6401b less a few changes to Node. Only the first and the churn had the whole 150 s of storm. From the second on, the storm began after 20 to 30 s of quiet load.
Faults were the lab's own signals, so the zone was killed and did not lose power, and the churn restarted the tier without changing its build. Between 0.3 and 2.7% of the traces were read back, with no false `complete`. The churn was cut off before its read-back.

| Case; seconds of storm | Whole; `complete` in 10 s | Stored a second | Error triggers refused | Slowest pin | Cores: agents, coordinators, stores |
| --- | --- | --- | --- | --- | --- |
| Healthy; 150 | 99.96%; 99.06% | All | 0 | 1.4 s | 85, 18.6, 8.7 |
| A store node's disk is lost; 90 | 99.98%; 99.94% | All | 0 | 0.9 s | 89, 16.4, 6.7 |
| Healthy, with `--notes auto` and marked IDs; 60 | 99.997%; 99.99% | All | 0 | 1.7 s | 79, 19.3, 6.5 |
| A zone dies after 20; 60 | 44%; 41% | 14,000 to 44,000 afterwards, but for one burst | 570,000 | 3.3 s | 98, 18.5, 9.2 |
| Churn and a rolling restart; 150 | Not judged | All for 70 s, then 11,000 to 31,000 | 2.3 million | 3.2 s | 110, 23.8, 14.7 |
| Twice the storm; 60 | 1.5%; 1.3% | 41,000 | 3.9 million | 7.6 s | 126, 25.2, 18.0 |

None passed its gate. The lost disk's replicas were rebuilt in 6 s, though they held only 18 s of the storm. The storms under 120 s leave out the term index.

**Healthy.** Naming a stalled host and the lab's lower priority together took `complete` from 85.6 to 99.06%. Most of the rest fell in the first 35 s, when whole machines stalled, probably on first touching their pools.
The later runs began their storms later, on memory that had been used. Their misses that we read were requests that ended 1.4 to 4.5 s after their trigger. One giant took 12.5 s.

**Notes** took the bytes for a trace from 33 to about 27 kB, and the agents from 85-89 cores to 79. The coordinators took 0.7 to 2.9 cores more than in the two runs without them. That is close to [the computed figures](notes.md).

**The three failures are one collapse.** A coordinator's machine is 62% busy in the healthy storm, tunnels included, so four have almost no slack. Yet they then stored about half of what they could, with 85% of their CPU in use.
The churn survived three coordinators' stops, and collapsed at the fourth with all six running. The lab made that run harder than planned: it sent unflagged requests for absent hosts to other machines, and 3.7% of the flagged ones ran on. That is mended.
The counts show these feedbacks. None has been isolated.

| Feedback | Evidence |
| --- | --- |
| Agents offer again to a coordinator that is late. | Up to 409,000 offers a second on one coordinator, where 42,000 were due. |
| A late closing round reopens the whole settling queue. | 41,856 traces in one second on one coordinator. |
| Weights swing among coordinators that are all full, which moves queued traces. | 5,000 to 17,000 conflicts and up to 30,000 reads of stored traces a second. |
| Each waiting trace is held on every host. | 50,000 to 130,000 holds a second. |
| The limit overshoots, and then stays at zero. | 1.1 GB in hand in the first second, and no room for six. |

Our wrong guess was that an overload which ends with its load is enough. A tier that is below its capacity on average must also recover while the load goes on.
Three further runs never began, since our script had not cleared the last run's files or processes.

## The question after the collapse

[Agents now wait before they move a trace](collapse-after-a-failover.md), and [a late coordinator no longer reopens its queue](late-coordinators.md). The collapse has never appeared on real processes on one machine, so only the full size can say:
**do four coordinators now keep their rate after a zone's loss, and six in twice the storm?** Storms of 60 s answer that.

## No collapse, and a full link

Commit 521bfaa2, once each, on new machines whose memory had first been touched. The zone was killed, with resets. About 1% of the traces were read back, with no false `complete`.

| Case; seconds of storm | Whole in 10 s: all; errors | Stored a second | Error triggers refused | Slowest pin |
| --- | --- | --- | --- | --- |
| A zone dies after 20; 60 | 74%; 95.6% (all were 44%) | 42,000 to 62,000 afterwards | 390 (570,000 before) | 3.2 s |
| Twice the storm; 45 | 47%; 82% (all were 1.5%) | 89,000, and at best 129,000 | 17,210 (3.9 million before) | 3.7 s |

**We had blamed the CPU, and the tighter bound is the bytes that a coordinator sends.** These were the first runs in which we read the interfaces' counters. A machine's tunnel passes about 415 MB/s outward, and then drops packets.

| One coordinator, over 3 s | In, MB/s | Out, MB/s | Packets dropped a second |
| --- | --- | --- | --- |
| Healthy | 90 to 124 | 184 to 212 | 0 |
| After the zone's loss | 84 to 181 | 199, and 384 to 415 on the other three | 600 to 5,700 |
| Twice the storm | 21 to 213 | 338 to 481 | 0 to 4,800 |

A healthy trace costs 15 kB outward, of which its fingerprints are 8 and its pack 5. So four coordinators need 285 MB/s, which fits. But a trace that queues for 350 ms is also held on every host, for another 8 kB, and many held traces were then refused.
There were 17,000 to 112,000 holds a second. Packs waited behind them, commits took 1.3 to 5.9 s, and live hosts looked silent. The split of the bytes is by arithmetic.

Weights also still swung among full coordinators, which cost up to 9,000 conflicts and 22,000 reads of stored traces a second.

## The question after the full link

A fingerprint now crosses a link once, agents refuse a flood's slow traces before they queue, a failover is paced, and coordinators are cheaper. No link fills on one machine, so:
**does a coordinator's link now stay under its bound through a zone's loss, twice the storm and a rolling upgrade?**

## A starved coordinator, and shedding that would not stop

A merge of that work (8d80beb0, which differs little from c8d22ff2), once each. The churn upgraded the tier to the `next-version` build. The zone was cut off a second before it was killed, so nobody got a reset.
**These machines were bad:** one coordinator lost 17 to 47% of its CPU time to other work, two store nodes 20 to 42%, and a dozen machines of hosts 10 to 35%. So the runs do not compare with the last two.

| Case; seconds of storm | Whole in 10 s: all; errors | Stored a second | Triggers refused: slow; error | Late pins |
| --- | --- | --- | --- | --- |
| Churn and a rolling upgrade; 100 | 66% of a sample were `complete` or `remote` | 53,000 | 3.8 million; 156,000 | 188 |
| A zone falls silent after 19; 60 | 70%; 86% | 41,000 to 66,000 afterwards | 1.3 million; 0 | 2 |
| Twice the storm; 45 | 25%; 75% | 74,000, and at best 130,000 | 5.9 million; 38,660 | 25 |

No link reached 415 MB/s, and holds fell to 51,000 a second at most. But the tunnel's one thread was 75 to 85% busy at only 190 to 260 MB/s. **So we were wrong that only bytes count:** a coordinator's 2,000 links also cost about 66,000 packets a second.

| What the runs showed | What was done |
| --- | --- |
| In the churn, four coordinators went on shedding for 80 s, with backlogs as low as 99 and a third of their CPU idle. | [Shedding now follows only the backlog](shedding-before-the-queue.md). |
| After the zone's loss one survivor stored 20,000 a second. The starved one kept its whole weight beside a backlog of 35,000. | See [pacing a failover](pacing-a-failover.md). |
| Commits took 2 to 5 s on each survivor in turn, though few packs were sent again. | The cause was not found. |
| In the churn, hosts ran out of pins. The lab reported 19 missing hosts that were not named, 26 traces with spans never stored, and 109 neither stored nor refused. | See the known issues. |

## The last runs' question

**Does the release pass any row?** We start six spare machines, and after each run leave out those that lost most CPU time, since a starved machine is a fault of its own that no row asks for.

## The last six runs

Commit 0c94284a, in this order, on one set of machines. Up to a dozen of those in use still lost 10 to 30% of their CPU time. The zone was killed with resets, and did not lose power. **Every run failed its gate.** Between 0.3 and 1.4% of the traces were read back, with no false `complete`.

| Case; seconds of storm | `complete` in 10 s | Traces refused | Untrue gaps found | Slowest pin | Cores: coordinators, stores |
| --- | --- | --- | --- | --- | --- |
| A lost disk, rebuilt in 4.5 s; 75 | 99.988% | 0 | 790 | 1.4 s | 15.1, 6.8 |
| Healthy; 150 | 99.990%: 1,032 missed | 0 | 38 | 1.3 s | 14.1, 7.2 |
| Churn and a rolling upgrade; 150 | None, as five hosts were dead. Over 90% were `remote`, and at least 79,809 on unharmed hosts were not whole in time. | 71,852, as `unreachable` | 520 | 3.0 s | 19.8, 8.6 |
| A zone dies after 20; 60 | 94.2%, and 98.9% of errors were whole | 43,916, all slow | 1,779 | 1.6 to 2.2 s | 15.8, 5.8 |
| Twice the storm; 60 | 0.7%, with 100,000 stored a second and a median wait of 8.2 s | 2.1 million slow, and 133,671 errors | 26,474 | 2.6 to 8.3 s | 26.5, 13.3 |
| Healthy; 150 | 99.959%: 4,551 missed | 0 | 205 | 1.1 s | 13.9, 7.2 |

**Healthy.** Collection took 21.1 and 21.3 cores, under the target of 22 for the first time, and a trace took 34 kB between nodes. In both runs one coordinator had most of the misses (796 and 4,365). In the second its commits rose to 2.6 s for a few seconds.
The other misses that we read were requests that ended about 4 s after their trigger. A third run was not made, since two had failed.

**No failover collapsed.** Four coordinators stored 62,000 to 81,000 traces a second after the zone's loss, and the upgrade no longer shed slow traces.

**The churn's wrong answers came again:** 44 missing hosts not named, 97 traces with spans never stored, 293 neither stored nor refused, and a ledger that lacked 93,000 triggers. So the starved machines were not their cause.

**In twice the storm** the player fell 10 s behind, one ring overflowed, and hosts ran out of pins, which caused nearly all of the refused errors.
