# Where the time goes at full size

## The question

One machine cannot give six coordinators 2,000 real links each at 75,000 traces/s, and it has no stolen time and no tunnel.
So: **with the one rule for admission, which stage of a trace takes its time at full size, what are the machines doing meanwhile, and what gives way first after a zone's loss?**

The smallest fleet that plays it unthinned has 75 machines of 8 cores: a checker, 12 store nodes, 6 coordinators, and 56 for 2,000 hosts. All runs have TLS and default settings.

```sh
backtrail-lab machine … --stores 12 --coordinators 6 --hosts 2000 --phases 10,5,150
backtrail-lab machine … --stores 12 --coordinators 6 --hosts 2000 --phases 5,10,60 --fault zone --giant-spans 0
```

The stages are the coordinators' own histogram, `stage_seconds`, so their quantiles are interpolated within its buckets. The machines' time is from `/proc`, read each second.

## An earlier question: is the wait the limit?

On twelve cores with capped links, the 5.4 s wait for a first export made 0.7.0's controls act too late. So 0.7.0 ran a zone's loss at full size three times, thinned, on 59 machines that mostly lost 10 to 50% of their CPU time. No run reached the lab's check of answers.

| | Default | No wait | No wait, and notes |
| --- | --- | --- | --- |
| Whole in 10 s | 5% | 23% | 46% |
| Stored a second by six coordinators; then by four | 48,000; 32,000 | 51,000; 40,000 | 67,000; 23,000 |
| A coordinator's MB/s outward, before the loss | 155 to 194 | 142 to 232 | 91 to 99 |

The wait was not the only limit. Notes halved the bytes, and stopped helping at the loss, since holds and inherited traces went to every host. That led to [one rule for admission](one-rule-for-admission.md), and to notes for every trace.

## The first table: the healthy storm

Commit cb2b84e2 with the histogram added, one run of 150 s. **It failed its gate:** 95.4% of 11.3 million traces were whole in 10 s, and 44.9% were `complete`. The lab read back 0.7% of them, and found no false `complete` and 66,006 untrue gaps.

**The limit is 5.6 s for a trace.** The wait for a first export is 5.4 s from the request's end, and the pull and the first roll call fit inside it. A closing round and a commit must follow it. At the fleet's round trip of 2 ms those are three round trips and a sync, or under 20 ms.
A usual request ends up to 0.2 s after its trigger. With no wait, the limit would be about 50 ms: a walk of some six round trips, a roll call and a commit.

| Stage of a trace, s | Limit | Half | 90% | 99% | 99.9% | The six coordinators' 99% |
| --- | --- | --- | --- | --- | --- | --- |
| From the trigger to its turn | 0.001 | 0.05 | 0.11 | 0.19 | 0.30 | 0.18 to 0.20 |
| To the last change of its facts | 0.012 | 0.02 | 0.26 | 1.40 | 3.56 | 1.38 to 1.41 |
| Roll calls and the wait | 5.6 | 6.20 | 6.83 | 7.76 | 9.48 | 7.34 to 8.54 |
| The commit | 0.006 | 0.21 | 0.37 | 0.80 | 1.56 | 0.52 to 1.05 |
| **To a reader, by the lab's polls** | **5.6** | **6.82** | | **8.94** | Slowest 25.9 | |

The typical trace takes 1.2 times the limit. Its 1.2 s over the limit are batching (100 ms frames, 200 ms rounds, the store's beat) and waiting for late hosts. The long tail, from 90% to the last, is 18 s.

| Machines, in seconds 25 to 160 | Computing: half; 90%; most | Of that, the product, in cores | Stolen: half; 90%; most | Idle | Sending, MB/s | Disk |
| --- | --- | --- | --- | --- | --- | --- |
| 56 for hosts | 66; 71; 82% | 1.9, and the lab's player 2.2 | 5; 23; 31% | 27% | 14 | None |
| 6 coordinators | 61; 65; 65% | 3.3: parts 1.5, packing and deciding 1.2, links 0.5 | 1; 2; 2% | 41% | 201, of about 415 | None |
| 12 store nodes | 28; 33; 34% | 1.3, with 0.8 for readers | 8; 14; 15% | 63% | 81 | 125 MB/s, 34% busy |

The tunnel took 0.3 to 0.7 of a core on each machine. Collection took 33.9 cores, against a floor of 5.5 (73 µs a trace) and a target of 14.

**Why the last were last: a few hosts, on machines that lost a quarter of their time.** The six hosts that the sampled gaps named were on machines with 14 to 31% stolen, and four of them have ten times the usual traffic.
In the next run such agents ran for 0.45 of each second and waited for a core for 0.4 more. Their answers to roll calls then queued behind their pieces, by seconds. Every trace needs every host's answer, so each of those hosts cost all traces their `complete`, and not only its own.
Up to 5,000 traces a second were reopened on each coordinator, and up to 7,000 read back. Near the end one host ran short of pins, and every coordinator cut its share of slow traces to 1/64: 395,000 triggers were refused with no bottleneck.

So the machines mostly waited, for one another. Two cures were tried:

| Cure | Result |
| --- | --- |
| A few crowded hosts no longer cut the tier's share. | Kept. Only the model of admission tests it. |
| A host that is four rounds behind answers before it sends its pieces. | **Undone: it gave a false `complete`,** in 210 of 600 traces whose agent was paused as they got a second visit. A closing round names no trace, and an agent raises no alert for one that is being pulled, so the piece is the only sign of that visit. The simulator's storms and 576 scripted tests had passed. An answer could go first if it alerted for every piece that it passes. |

## The first table: a zone's loss

Two coordinators and four store nodes are killed 20 s into a storm of 60 s. One run each, on the same machines. **Both builds collapsed.**

| | cb2b84e2 | 0.7.0 |
| --- | --- | --- |
| Whole in 10 s: all; errors | 44%; 65% | 8%; 25% |
| Triggers refused: slow; error | 2,494,000; 221,000 | 2,131,000; 22,000 |
| Stolen, at most: a coordinator; a machine of hosts | 5%; 36% | 38%; 49% |

0.7.0 had the worse machines, so the two do not compare. Its run also had 25 requests that were neither stored nor refused.

| Stage, s, from 5 s after the loss | Half | 90% | 99% |
| --- | --- | --- | --- |
| To its turn | 0.17 | 3.08 | 15.8 |
| To the last change | 0.02 | 0.20 | 2.11 |
| Roll calls and the wait | 7.01 | 9.61 | 18.7 |
| The commit | 0.63 | 1.31 | 2.84 |

The survivors computed for 79% of the time and sent 230 MB/s, yet stored 9,000 traces a second each, where they had stored 12,500. [A failover at full size](a-failover-at-full-size.md) has the cause.

## The second question: do notes and the new failover hold?

[Notes for every trace](notes-for-every-trace.md) had run only with light hosts and no unflagged traffic, so nothing had shown what 18 million notes a second cost.

Four runs of a2275bb6, which has notes, [the failover](a-failover-at-full-size.md) and [the work on stalls](stalls-are-no-shortage.md), on two sets of 78 to 88 machines. **These machines were far worse.** In each run a coordinator lost 21 to 53% of its time, and which one it was changed from run to run.
The tunnel's one thread was three quarters busy on a coordinator before the storm began. The last two runs put the coordinators on the machines that had lost least in the run before. **Every run failed, and none reached a fault in health, so the failover is untested at this size.**

| Notes | Seconds at 1.1%, then of storm | Whole in 10 s | Stored a second in the storm | Error triggers refused | Most stolen from a coordinator |
| --- | --- | --- | --- | --- | --- |
| `auto` | 10, 60, with a zone's loss | 9% | Collapsed before the loss | Many | 53% |
| `auto` | 32, 35 | 13% | 4,800 | Many | 52% |
| `auto` | 32, 35 | 17% | 13,900 | 1,124,000 | 44% |
| `never` | 7, 35 | 41% | 53,700 | None | 21% |

The runs with notes had the worse coordinators, so the table alone does not convict them. Their series do:

- **They work where there is room.** At 1.1%, one coordinator's bytes for agents fell from 32 to 6 MB/s, and nine traces in ten were narrowed. That began 10 s after it first followed its slots.
- **They add work just as a storm begins.** Standing by doubles the notes to 5 to 7 million a second, and asks for another history. A coordinator that lost only 2% of its time saw its round trip rise from 0.1 to 5 s, with 45% of its machine idle.
- **Under that delay the histories never finish,** so it pays for notes and for whole roll calls together. In the first run no trace was ever narrowed.
- **A note costs a link's thread about 180 ns,** or 0.45 of a core at 2.5 million a second.

A tester also found that notes miss a visit which has run for over 75 s, which is a false `complete`. **So notes are off by default again.** To try next: stand by only once the own slots are narrowed, never ask for a history while hosts are late, and note running visits again.

**Handshakes were a second amplifier.** Agents dial a relay for each coordinator that stalls, and their key exchange used P-384. That took a quarter of one coordinator's machine, on the threads that serve its links. Links now use X25519, whose gain has not been measured.

One of those runs reported one trace with a live host's spans never stored, one that was neither stored nor refused, and a trigger left pending. The lab stopped reading 3 s after its time to settle, with backlogs still draining. I did not follow them up.

## The third question: does the failover hold without notes?

One run of 04577e78 with its defaults, on 79 new machines. It was thinned (`--unflagged 0.02`), in the hope that lighter machines would lose less time. They lost more: up to 29% on coordinators, 60% on a store node and 71% on a machine of hosts.
One coordinator was silent for 3 s, and the tier was shedding before the zone was killed. **9% of the traces were whole in 10 s,** and 1.3 million error triggers were refused. The lab read back 0.4%, with no false `complete` and a ledger that added up.

| Stage, s | Before the loss: half; 90%; 99% | After it |
| --- | --- | --- |
| To its turn | 0.09; 1.00; 6.6 | 0.31; 2.79; 13.0 |
| To the last change | 0.05; 0.43; 1.68 | 0.02; 0.29; 2.32 |
| Roll calls and the wait | 7.80; 11.7; 19.2 | 7.74; 9.61; 15.7 |
| The commit | 0.87; 2.19; 3.96 | 0.93; 1.88; 4.01 |

Before the loss the coordinators computed for 68% of the time, lost 18% and were idle for 23%, each as a median. Their tunnels were 85 to 91% busy and dropped 2,000 packets a second.

## What stands in the way

1. **A coordinator's packets.** Its 2,000 links carry about 50,000 packets a second at 1.1%, and 60,000 in the storm. That alone takes three quarters of the tunnel's one thread on these machines, whatever the bytes. Notes do not lower it. Fewer frames would: a longer beat for hosts with nothing but a round to answer.
2. **A coordinator's CPU,** at 250 to 420 µs a trace by the machine, against a floor of 50. [Its profile is flat](the-coordinators-floor.md), so four survivors have no slack.
3. **One late host costs every trace.** Each seal that names it is unpacked and judged again, and a fifth of the traces are reopened.
4. **The machines.** Stolen time differed so much between runs that only the series within a run compare.

## The fourth question: is it the product, or the crowding of its hosts?

Every run so far put 36 hosts and their player on eight cores, and the hot hosts waited for a core as long as they ran. A real host has a machine of its own.
So: **with 24 hosts on a machine, and the coordinators on the machines that lose least time, does the healthy storm pass, and does the failover hold?** That takes 103 machines.

## The fifth question: what lets a survivor's link carry the failover?

Only real links and a real tunnel show what packets cost. So, on 66 machines, thinned: **does one frame for each round, a slower start of inherited traces, or refusing slow traces in place of their holds keep a survivor from collapsing?**

## The sixth question: do the other faults hold with those cures?

The zone's loss has one run with them, and twice the storm and an upgrade amid churn have none. Each needs 2,000 real links on every coordinator, so this takes the same 66 machines.

## The answers to the last three questions

Ten runs on four sets of machines. [The failover's own file](a-failover-at-full-size.md#a-healthy-tier-collapsed-all-the-same) has the three cures. **None passed its gate.** The lab read back under 1% of the traces, and found no false `complete`.

| Case; seconds of storm | Build | Most time lost: a coordinator; a machine of hosts | Whole in 10 s: all; errors | Triggers refused: slow; error |
| --- | --- | --- | --- | --- |
| Healthy, 24 hosts a machine; 100 | 04577e78 | 8%; 51% | At most 80%; 96% | 30%; 1.5% |
| Healthy, 36 hosts a machine; 150 | 44a79caa | 9%; 43% | 73%; 83% | 22%; 0.5% |
| A zone's loss, thinned; 54 | 04577e78 | 15%; 26% | 40%; 56% | 61%; 12% |
| The same; 39 | The three cures | 39%; 53% | 81%; 96% | 19%; none |
| The same; 39 | Without refusing holds | 56%; 62% | 36%; 62% | 63%; 10% |
| The same; 39 | The three cures and X25519 | 15%; 47% | 86%; 94% | 14%; none |
| The same; 39 | 44a79caa | 32%; 57% | 78%; 94% | 29%; none |
| The same, next on those machines | 0.7.0 | 54%; 56% | 27%; 47% | 71%; 18% |
| Twice the storm, thinned; 40 | The three cures and X25519 | 14%; 52% | At most 83%; 97% | 25%; 0.1% |
| Churn, five dead hosts, and the tier upgraded from 0.7.0, thinned; 90 | The same | 11%; 46% | At most 99.7%; 35 errors were not | 0.4%; none |

**The lab's share of whole traces was wrong where it read back few.** It counted every refused or late trace, and of the others only those that it had read. So the run with churn showed 70%, with 17,744 of 6.6 million traces known not to be whole.
It now scales the unread ones. "At most" counts every unread trace as whole. The other rows of earlier builds, and this file's earlier figures, have that fault, which mattered less where most traces were `complete`.

### The last table: the healthy storm

This is the run of 44a79caa, unthinned, with the wide request and the giants. The limit is 5.6 s, as above. The longer beat adds about 0.3 s to it.

| Stage of a trace, s | Limit | Half | 90% | 99% | 99.9% |
| --- | --- | --- | --- | --- | --- |
| From the trigger to its turn | 0.001 | 0.16 | 0.48 | 2.48 | 7.37 |
| To the last change of its facts | 0.012 | 0.02 | 1.49 | 5.39 | 6.85 |
| Roll calls and the wait | 5.6 | 6.55 | 6.95 | 7.80 | 7.99 |
| The commit | 0.006 | 0.43 | 0.90 | 2.19 | 3.55 |
| **To a reader** | **5.6** | **7.90** | | **11.7** | Slowest 55 |

| Machines | Computing: half; 90%; most | Of that, the product, in cores | Stolen: half; 90%; most | Idle | Sending, MB/s | Disk |
| --- | --- | --- | --- | --- | --- | --- |
| 56 for hosts | 73; 81; 87% | 2.4, and the player 2.4 | 7; 17; 43% | 19% | 13 | None |
| 6 coordinators | 81; 83; 83% | 5.3, of which the parts 3.2 | 3; 9; 9% | 17% | 214 | None |
| 12 store nodes | 48; 51; 54% | 2.8, with 1.8 for readers | 12; 24; 24% | 33% | 99 | 123 MB/s, 53% busy |

**The last were last because their hosts had no core.** Agents that needed a third of a core waited for one twice as long as they ran. Five hosts' rings overflowed, and the player fell 11 s behind.
A few such hosts cost every trace its `complete`. A third of the traces were reopened and a quarter read back, so the parts took 3.2 cores. They take 0.85 when the hosts are prompt.

In the thinned run on the best machines, before its fault, the stages were near their limit. The six coordinators then took 14 cores and the store nodes 6.

Six sampled traces of the healthy run had a live host's spans in no revision. The three that the lab printed were of its last 20 s, with visits that ran 2 to 19 s after their triggers, and a gap for that host or for many late ones. The backlog of late work was not followed to its end.

### What stands in the way now

1. **A late host multiplies the coordinators' work by three.** A seal that names a bystander is unpacked and judged again, and a trace that ran there is read back. A ruling for the whole batch would cost nothing for each trace.
2. **The first five seconds of a failover.** Four good survivors carry the storm afterwards, at 20,000 traces a second each and with a quarter of their machines idle. But the 44,000 traces that each inherits need about 560 MB more, and a survivor on a slower machine passes its overload to the others.
3. **A hot host's agent has one thread.** It took 0.7 of a core at twice the storm, with no unflagged requests.
4. **The machines.** In every run some machine of hosts lost a quarter to a half of its time, and which one changed from run to run. Choosing the best ones beforehand did not help.

## The seventh question: is a late host now cheap?

[One machine can show starved hosts](starved-hosts-in-the-lab.md), but only with a fault that we scaled by hand, at a fifteenth of the rate. It has no 2,000 links on each coordinator, and no zone's loss at the peak.
So: **on machines that lose time as they please, does 0.9.0 store the healthy storm whole in 10 s, what does a zone's loss then cost, and does every sampled request have an outcome once the run has drained?**
d851fbb3 runs on the same machines in turn, so that the machines' share is known. The unthinned storm needs the same 75 machines of 8 cores as before. Nine small machines rehearse the scripts first.

## The first answers: the hot agent, and the deciding thread

Three runs on one set of 75 machines, in this order, unthinned and with the giants. b8b4b518 has answers that pass pieces, one judgment of silence for each batch, and rings that name what they drop.
Each run had three minutes to drain before it was judged. The lab read back 60,000 to 103,000 traces, spread evenly over the load. It found no false `complete`, and each of those requests was stored or refused by name.

| | d851fbb3, healthy | b8b4b518, healthy | b8b4b518, a zone's loss |
| --- | --- | --- | --- |
| Seconds of storm | 150 | 150 | 90, with the loss after 30 |
| Most stolen: a coordinator; a machine of hosts | 21%; 16% | 18%; 28% | 8%; 28% |
| Whole in 10 s: all; errors | 99.998%; 99.999% | 85.3%; 88.6% | 59.5%; 76.2% |
| `complete` in 10 s | 99.2% | 44.9% | 58.7% |
| Traces refused: slow; error | None | 7.4%; none | 52%; 7.6% |
| To a reader: half; 99%; slowest, s | 6.6; 7.9; 10.5 | 6.9; 9.7; 57 | 6.7; 22; 55 |
| Verdicts; reads of the store, for a first revision | 1.57; 0.04 | 2.23; 0.13 | 1.62; 0.41 after the loss |
| Cores: coordinators; store nodes; agents | 20.6; 11.4; 109 | 22.0; 14.6; 117 | 17.8; 9.9; 121 |
| Rings that overflowed | 0 | 2 | 0 |
| The last work ended, after the load | 57 s | Not within 203 s | 88 s |

**The two healthy runs do not compare.** The same machines lost different amounts of time five minutes apart. In d851fbb3's run no hot agent fell behind for long, and that build was then whole and in time. In the other, two did.

**A hot agent that falls behind once stays behind.** One needed 0.23 of a core while it was prompt. Its machine then lost 26 to 38% of its time for 45 s. The agent's need rose to 0.56 and then 0.74, and it stayed saturated to the end, even when only 9% was stolen.
In saturated agents of the next run, unpacking old segments took 11 to 16% of the time and walking the index's chains 12 to 13%, against 7 and 9% in a prompt one. The rest of the profile is flat.

| Seconds of the load | What followed |
| --- | --- |
| 60 to 85 | The two agents answered rounds late. From then on under 2% of the first revisions were `complete`. |
| 85 on | Up to 25,000 seals a second lacked their spans. Each needs a later revision, which asks the same agent again. |
| 110 on | Their pins ran out. 423,000 slow triggers were refused as `pin_space`, and then 554,000 as `overload`, while a third of the coordinators' time was idle. |
| After the load | An idle tier made the later revisions at about 7,000 a second. After 203 s it had made 2.9 million in all, and 14,000 traces and 79,000 pins were left. |

The parts took 1.6 cores on each coordinator, against 3.2 in the earlier run with such hosts. We took that for the end of the tripled work, but the next runs had more late hosts, and the parts took 2.6.

**A zone's loss stopped the tier for five seconds, and halved it for thirty more.** Before the loss it stored 74,000 traces a second, 99% of them `complete` at once.

| Seconds after the loss | Stored a second | What the four survivors did |
| --- | --- | --- |
| 0 to 5 | 7,000 to 13,000 | Their link threads went from 0.6 cores to between 1.3 and 2.0. Their tunnels were full, and dropped 8,000 packets a second. One turned away 2,900 requests to relay to a dead peer, each after a handshake. Round trips took 2 to 3.5 s. |
| 5 to 10 | 2,000 | The deciding thread was full or did not answer, while the parts took 0.2 to 0.6 of a core. Each backlog reached its bound of 80,000, and 79,000 errors a second were refused. |
| 10 to 42 | 30,000 to 60,000 | The deciding thread was 75 to 100% busy, against 22 to 48% before. Each coordinator got up to 230,000 offers a second, in place of 30,000. Together they read up to 39,000 stored traces a second. |

The relays' handshakes are a suspect, and not a proven cause. Twenty sampled traces kept an `evicted` doubt for good.

**Across machines the lab cannot tell whether a `late` gap is true,** since it does not see an agent wait for a core. It counted 17,205, 42,734 and 2,852 untrue gaps, and 737 wrong reasons. All that it printed were `late` gaps, of hot hosts or of hosts on a stalled machine. It now counts those under a name of their own.

**The player cannot be made much cheaper.** It takes 2.3 cores on each machine of hosts. In a profile, about 60% of that is the SDK, mostly in cache misses, since one thread records for 36 applications. The lab's own planning and content take about 30%. We left it as it is.

## The second answers: no better than d851fbb3

Three runs of 150 s on a new set of 75 machines, in this order. bbf9316a has this release's coordinator and store. Its agent's order of pieces was [undone afterwards](an-agent-that-falls-behind.md). It adds three things to b8b4b518: an agent that is behind sends its newest pieces first, agents dial fewer relays to a dead coordinator, and a storm's frames are fewer.
These machines were worse. One coordinator's tunnel was 80% busy at 120 MB/s, and several hot agents had no slack. **All three runs failed, and none had drained three minutes after its load.**

| | bbf9316a, a zone's loss | bbf9316a, healthy | d851fbb3, healthy |
| --- | --- | --- | --- |
| Most stolen: a coordinator; a store node; a machine of hosts | 11%; 24%; 22% | 10%; 32%; 27% | 4%; 32%; 25% |
| Whole in 10 s: all; errors | 52.6%; 75.0% | 48.9%; 62.1% | 75.2%; 85.9% |
| `complete` in 10 s | 22.3% | 6.9% | 5.9% |
| Triggers refused: slow; error | 58%; 8.6% | 40%; 4.2% | 22%; 0.04% |
| Stored a second | 70,000, and then 38,000 | 56,000 | 64,000 |
| Verdicts; reads of the store; partial revisions, for a first revision | 2.2; 0.39; 0.13 after the loss | 3.3; 0.27; 0.39 | 5.4; 0.24; 0.16 |
| Cores: coordinators; store nodes; agents | 20.9; 13.2; 123 | 26.9; 18.7; 129 | 30.3; 18.9; 129 |
| Rings that overflowed | 2 | 8 | 3 |
| Traces; pins left 206 s after the load | 9,500; 85,000 | 178,000; 2,090,000 | 22,000; 99,000 |
| Requests that the player left out | 0.4% | 0.6% | 0.6% |
| Traces read back | 45,554 | 20,469 | 33,780 |

The lab found no false `complete`, and each request that it read back was stored or refused by name. That says little about lost spans, since the lab excuses a host whose ring overflowed, and a revision that says `evicted`.
In bbf9316a's healthy run its last lookup of all the other traces ran out of time. In each healthy run one sampled trace still had a gap for work that had ended. d851fbb3 had no run with a zone's loss: we spent that run on the healthy comparison.

**The two healthy runs are one pair, but they suggest that this release is worse once hot agents are saturated.** It made fewer verdicts. Yet it stored less, so a stored trace cost the coordinators the same 480 µs. It refused a hundred times as many errors, most of them because hot hosts had no room for pins.
Our guess is untested. A seal that no longer waits for a hot host's piece needs a second ask and a second revision, and keeps its pin until then. So the host that is short of CPU gets more to do.

### The table: bbf9316a, healthy

The limit is 5.6 s, as above. The stages are of seconds 25 to 165, and d851fbb3's on the same machines are in brackets.

| Stage of a trace, s | Limit | Half | 90% | 99% | 99.9% |
| --- | --- | --- | --- | --- | --- |
| From the trigger to its turn | 0.001 | 0.16 (0.15) | 1.33 (0.63) | 8.4 (5.3) | 18.8 (16.2) |
| To the last change of its facts | 0.012 | 0.02 (0.02) | 0.27 (0.46) | 1.5 (4.5) | 3.6 (6.7) |
| Roll calls and the wait | 5.6 | 6.67 (6.64) | 7.82 (7.35) | 15.3 (10.0) | 19.5 (19.0) |
| The commit | 0.006 | 0.38 (0.41) | 0.97 (0.86) | 2.3 (1.7) | 3.9 (2.9) |
| **To a reader** | **5.6** | **7.48 (7.39)** | | **15.1 (14.3)** | Slowest 101 (82) |

| Machines | Computing: half; 90%; most | Of that, the product, in cores | Stolen: half; 90%; most | Idle | Sending, MB/s | Disk |
| --- | --- | --- | --- | --- | --- | --- |
| 56 for hosts | 74; 85; 88% | 2.3, and the player 2.4 | 2; 8; 27% | 23% | 14 | None |
| 6 coordinators | 78; 79; 79% | 4.9: parts 2.6, packing and deciding 1.4, links 0.7 | 3; 10; 10% | 20% | 211 | None |
| 12 store nodes | 31; 36; 36% | 1.6, with 1.1 for readers and searches | 6; 27; 33% | 65% | 65 | Writes 101 MB/s, reads 198, 41% busy |

The tunnel took 0.4 to 0.8 of a core on each machine. A coordinator's threads together waited for a core for 4.3 s in each second.
For comparison, d851fbb3's stages on the first set of machines had a 99% of 0.29, 0.61, 6.97 and 1.13 s. Its coordinators computed for 63% of the time there, with 1.5 cores for the parts.

**The last were last because seven hot agents had no time left.** Each ran or waited for a core for at least 94% of the storm. Stolen time was not the whole cause:

| Agent | Its machine lost | It ran; waited, in each second | In d851fbb3's good run, on the first set |
| --- | --- | --- | --- |
| host-820 | 3% | 0.71; 0.26, and 0.90; 0.09 by the end | 0.46; 0.31 |
| host-20 | 4% | 0.58; 0.37 | 0.37; 0.15 |
| host-400 | 11% | 0.34; 0.64 | 0.22; 0.34 |
| host-822 | 27% | 0.37; 0.58 | About 0.26; 0.19 |

In two profiles of host-20 while it was saturated, walking the index's chains took 12 and 23% of its time, the pins' timers 7 and 3%, and the sweep 3 and 9%.
A coordinator's profile, from the runs with a zone's loss, is flat: the packer's two busiest functions lead it, with 8 to 13%.

**The zone's loss began better, and did not recover.** The tier was already refusing slow traces before the loss. In the ten seconds after it, the four survivors stored about 31,000 traces a second, where b8b4b518's had stored 2,000 to 13,000. Their tunnels dropped 2,000 to 5,000 packets a second, and one turned away 950 relays in five seconds.
They then stayed at 35,000 to 41,000 a second, at 82% of their machines. A stored trace took 5.9 offers and 0.58 holds, and the deciding thread was 50 to 100% busy.

### What stands in the way

1. **A hot agent's one thread, whose cost rises as it falls behind.** The hottest need 0.35 to 0.5 of a core while they are prompt, and up to 0.9 once they are behind. Nothing takes work from them until their pins run out.
2. **Later revisions are far slower than first ones.** An idle tier makes about 7,000 a second. A minute of one late host leaves minutes of backlog, and by then the pools have evicted what a revisit asks about. It then adds an `evicted` doubt for good.
3. **A coordinator's CPU.** A stored trace takes 270 µs when hosts are prompt, so four survivors would need 5 cores each, beside a tunnel that takes 0.8. Offers and holds then raise that to 530 µs.
4. **The machines.** One build was 99.998% whole on one set and 75% on another. A comparison at this size needs several alternate pairs, and one run takes 50 to 80 core-hours.

`storm-starved` did not predict the first two. Its load lasts 30 s, in which no pool evicts and no host runs out of pins.
