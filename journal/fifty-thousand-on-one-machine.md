# What gives way at 50,000 traces a second on one machine

## The problem

`backtrail-lab run storm --hosts 200 --rps 50000 --seconds 25 --coordinators 3 --stores 6` should have every trace `complete` in 10 s on 32 cores. 0.8.0 refuses about a fifth of them.
We suspected a bound on memory or pins, admission's estimate, the disk, one busy thread, and late hosts.

**The machine runs out of CPU, and the target is missed.** We estimate that the load needs a fifth more than there is, and the changes below save a few percent of it.

## The measurement

0.8.0 and f6b8e1ed, which has 0.9.0's first fixes, took turns on 32 AMD EPYC threads that ran nothing else. The lab read back a sample for 3 s.

| | 0.8.0 | f6b8e1ed |
| --- | --- | --- |
| 25,000/s: `complete` in 10 s | All | All |
| Cores for coordinators | 5.76, 4.54, 3.93 | 4.63, 4.35, 5.19 |
| Cores for agents | 10.6, 7.1, 6.2 | 7.2, 6.9, 7.8 |
| 50,000/s: `complete` in 10 s | 36, 47, 61% | 39, 65, 22% |
| Traces refused, thousands | 523, 238, 152 | 283, 299, 430 |
| Seconds for which the virtual CPUs waited for their host, at both rates | 196, 67, 41 | 115, 34, 469 |

The cores follow the last row, and not the build. **So no cost of the fixes shows,** though one of under a tenth would not.

| Suspect | At 50,000/s |
| --- | --- |
| Memory, pins, `--max-traces` | No wait was skipped for them. In the two runs whose series we read, the three coordinators held at most 1.5 GB together, of 6. Every refusal was for `overload`. |
| The disk | Under one core waited for it. Commits took 0.2 to 0.5 s for the first 20 s of those runs. |
| One thread | No thread of the product was over 26% busy. |
| **CPU** | **1.2 to 2.6 of 32 cores were idle, and agents waited for a core two to four times as long as they ran.** |
| Late hosts | They follow from that. Five runs made 1.5 to 1.9 verdicts for each roll call, and had untrue gaps. The sixth had 1.02 and no gap, and still refused a quarter. |
| Admission | In those two runs it put the capacity at 17,000 to 43,000 a second, near what was being stored. |

Twice the quietest run at 25,000/s is 29 cores, and twice a usual one 33: 14 for agents, 8.7 for coordinators, 7 for the lab and 3.4 for store nodes. Those means include the first 5.4 s, in which nothing is stored.
A core is also likely to be slower once its sibling is busy. The one run whose player kept up stored 38,000 traces for each second of the load.

A scheduler that has too little cuts the threads that need most. Those are the lab's players and the hot hosts' agents, whose work cannot wait. So a small shortage has a large effect:
on twelve cores with 60 hosts, 19,000 traces/s were all `complete`, and of 22,500 only 67%.

## Where the CPU goes

No function has a tenth of an agent or a coordinator. The samples lie on loads and on prefetches, in code that has been [trimmed](flat-profile.md) [several](cold-caches.md) [times](a-storms-agents.md).

| Role | The largest parts, in percent of the role |
| --- | --- |
| Agents | The kernel 12 to 16, of it first touches of pages 4; copies 6; the allocator 6; roll calls and watches about 8; the digest 5 |
| Coordinators | Packing and the store's client 40; the kernel 10; copies 5; the allocator 4; prefetches of a trace's state 4 |
| The lab | The SDK's search for a span's plan, in 200 recorders that are all cold, 27; its rings 5; the queue of events 5 |
| Store nodes | The kernel 39 |

## Each change by itself

One run of each build with 100 hosts at 9,000 traces/s, on twelve cores of a busy machine. The first three rows are shares of a role's profile.

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| An agent keeps a round's fingerprints packed until a later round refers to them | 1.5% of an agent | 1.2 and 0.7% | Yes |
| A digest skips the passes that can keep nothing | 2.4% | 1.9% | Yes |
| The numbers in facts are read and written inline | 3.6% of a coordinator; 1.5% of an agent | 2.9 and 3.2%; 1.3% | Yes |
| **With 10,000 traces, a coordinator sends frames as seldom as in an overload:** here every 100 ms in place of 25 | 2.26 cores | **1.83** | Yes |
| A plan holds its first five choices, and a chosen plan's arrays are prefetched | 27% of the lab | 25 and 26% | No. It is in the commit "Find a span's plan without its recorder's index". |
| Huge pages for the agents' and the lab's heaps, in two storms side by side | 1.83 and 0.92 cores | 1.83 and 0.88 | No |

**The longer beat** also makes the parts' turns rarer and larger. It gave the agents nothing: 3.01 cores against 2.94. The median trace was stored 0.1 s later, and the slowest pin took 305 to 613 ms against 201 to 542.
It was measured with the interval forced, and not with the rule that now chooses it. At 200 hosts it only doubles the interval, so expect less there. From 400 hosts it changes nothing.
It does not help at 50,000/s either, where a coordinator whose hosts are late had that beat already.

A draft is shown when its walk ends, and `storm-drafts` had only 50 ms to spare. So a coordinator keeps the quick beat for 10 s after each read of drafts.

## Not measured, or not built

- **Profile-guided optimisation** is the one lever left that reaches every role. rustc 1.95 crashed in the last link with such a profile, twice, once without the promotion of indirect calls. Only the workspace's crates were instrumented.
- **Fewer packets.** A link is at [three for each beat](answering-on-the-beat.md), and the longer beat is the only cut. At full size the beat is already 200 ms, which gave [34,000 packets a second](a-failover-at-full-size.md#a-healthy-tier-collapsed-all-the-same) against a floor of 30,000.
- **A longer queue in place of refusals.** A pull can be put off for over 4 s at no cost, which would carry a small shortage through 25 s. It would do nothing for a storm that lasts.

## Wrong guesses

- We expected one of the bounds, since the manual gives 50,000 traces/s as the room of the defaults. That is the room of each coordinator.
- We expected the shortcuts between plans to save a tenth of the lab, since 6% of its samples lay on one load from the index. The samples moved to the next load.

## The last comparison

Three alternate runs of each build, at 200 hosts for 25 s, in the order of the columns and then of the figures. The machine lost 69 s of CPU in d851fbb3's first run and 19 s in bbf9316a's, and under 8 s in the others.

| | d851fbb3 | bbf9316a |
| --- | --- | --- |
| 25,000: cores for coordinators | 5.15; 4.22; 4.32 | 3.80; 3.75; 4.04 |
| For store nodes | 2.49; 1.57; 1.62 | 1.69; 1.64; 1.76 |
| For agents | 9.82; 6.76; 6.78 | 6.40; 6.20; 6.70 |
| 50,000: `complete` in 10 s | 31; 68; 56% | 86; 82; 60% |
| Traces refused, in thousands | 470; 300; 275 | 49; 129; 330 |
| Untrue gaps | 6,307; 73; 6,615 | 1,776; not seen; 1,486 |
| `storm-starved`: CPU for a trace, in controls | Not run | 0.95; 1.04; 0.99 |
| Whole; `complete` on other hosts | Not run | 100% in each run |

Only each run's first violation was printed. Nobody has followed up the untrue gaps at 50,000.

The manual's earlier table compared 04577e78 with 0.7.0:

| 200 hosts, traces/s | | Commit 04577e78 | 0.7.0 |
| --- | --- | --- | --- |
| 25,000 | `complete` in 10 s | 100% in each run | 100% in each run |
| | Cores for coordinators | 4.2 (4.1–4.4) | 4.0 (4.0–4.3) |
| | Cores for store nodes | 1.6 (1.5–1.7) | 1.5 (1.5–1.5) |
| | Cores for agents | 6.6 (6.5–7.0) | 9.2 (9.2–9.7) |
| 50,000 | `complete` in 10 s | 67% (49–69) | 51% (44–57) |

Every run at 25,000 passed. Every run at 50,000 failed, refused about 280,000 traces, and had untrue gaps.
