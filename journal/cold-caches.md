# A coordinator's threads wake with cold caches

## The problem

A coordinator took 225 to 250 µs for a trace, on one machine and at full size alike. The floor is 42, and the aim was 130, so that four coordinators of six could carry the storm.
Yet a coordinator that was held to one core took 0.95 cores at 10,000 traces/s.

**The cost fell by a fifth, to 174 to 201 µs. That aim is missed, and so are those for capacity and memory.**

## Why one core looked so cheap

**Part of the gap was never there.** The figure of 95 µs divided the CPU by the traces offered. That coordinator fell behind, and stored 86% of them in time, which makes at most 110 µs.
It also had 100 hosts and no TLS. A coordinator that is short of CPU sends fewer frames, and may pack with LZ4.

**A thread that sleeps loses its cache.** One run of a pointer chase on a busy virtual machine with AMD EPYC cores, with huge pages:

| Working set | ns a step |
| --- | --- |
| 512 KiB | 4 |
| The same number of lines, spread over 1 GiB | 34 |
| 4 MiB | 149 |
| The same number of lines, spread over 1 GiB | 289 |
| 512 KiB, after a sleep of 0.9, 2.7 and 8 ms | 14, 72 and 150 |

So the last cache is of no use, a miss in the TLB costs 30 to 140 ns in spite of huge pages, and 8 ms of sleep empty the second level. A saturated core never sleeps.
A healthy coordinator had about twenty threads, which together were scheduled 3,000 times a second. Each fetched its code and tables again, for a few traces.
The machine has no hardware counters, so this cause is inferred from the chase and from the gains of larger batches below.

**The rest is probably the machine.** One build took 166 and 180 µs in two runs at 5,000 traces/s, and 212 to 260 in three at about 3,500. Held to one shared core it took 136.

## Measuring

The machine's load was 90 to 230, so two runs could not be compared. Instead two builds were the two coordinators of one cluster, whose agents ignored the weights. They then had the same traffic and the same noise.
Each pair is one run of 7 or 10 s, with 200 hosts, TLS and 3,300 to 5,100 traces/s for each coordinator. Two copies of one build were not compared, so a gain of 3% may be noise. These runs read no trace back.

## Each change by itself

| Change | µs before | after |
| --- | --- | --- |
| 1. Turns every quarter of a beat in place of every eighth, steps of 128 links in place of 32, and two threads each for links and the runtime in place of four | 216 | 178 |
| 2. Rows 3 to 9 together | 260 | 233 |
| Rows 1 and 2, in three runs | 254, 166, 180 | 191, 135, 143 |

The smaller changes were not all run apart. Their figures are the stages' shares in row 2's profiles, or the packer alone on 6,335 stored traces, as medians of three runs side by side.

| Change | Its own gain |
| --- | --- |
| 3. Threads pass free blocks to each other through a depot | With the threads' own caches, 175 µs against 181 for plain mimalloc. [Those alone](a-traces-bytes.md) had gained as much, so the depot's own gain is not shown. `mi_free` on the deciding threads fell from 2.8 µs to 0.3, in different runs. The two take about 90 MiB. |
| 4. A tally is sorted arrays and shared shards. Links are flushed before the snapshot is taken. | The fleet's thread went from 17.6 µs to 14.5. |
| 5. Packs leave every 250 ms until they would fill, where a storm had halved that | Packing and the store's client went from 90 µs to 75, with rows 6 to 8. It adds to the median wait, and changes nothing from about 9,500 traces/s on. |
| 6. A word is looked up in both its slots with one branch, and the first word keeps its slot. Tables are fetched in order. | The packer went from 49.4 µs to 46.4, and from 5,272 B a trace to 5,201. |
| 7. A template's texts are inline | None on the packer alone: 48.1 µs. It is meant for 2,000 hosts, where rows take twice their share. That was not measured. |
| 8. An echo is ruled out with one load | 48.1 µs to 45.3 |
| 9. Prefetches of offers, contacts, hosts and memory that is about to be written; less sorting of facts | Deciding and sealing went from 82 µs to 75, with row 3. |
| 10. zstd's table is no larger than its stream | None on the packer alone, for 24 B. It is meant for a cold table, and was not measured in a cluster. |
| 11. As many deciding threads wake as the last turns call for | Not measured alone. Each round's verdicts had doubled the [crew](parts-on-snapshots.md), so at full size seven or eight threads were each at most a sixth busy. |

## On a quiet machine

`backtrail-lab run storm --seconds 25 --stores 6 --check-seconds 3`, with no TLS. The builds were e046f099 and 8721d416, in turn. The lab checked a sample of the answers.

| | Before | After | Aim |
| --- | --- | --- | --- |
| 200 hosts, 25,000/s, three coordinators: µs a trace | 241, 234, 225 | **201, 174, 188** | 130 |
| `complete` in 10 s | All | All | |
| Stored after, median, ms | 5,824, 5,812, 5,778 | 5,982, 5,945, 5,947 | |
| The coordinators' memory, MiB | 3,414, 3,189, 3,146 | 3,426, 3,148, 3,200 | |
| One core at 10,000/s: in time | 73% | 83, 82, 80% | All |
| Four cores at 36,000/s | | 67%, on 3.3 cores | All |
| Eight cores at 60,000/s | | 60%, on 5.8 cores | All |

In the last three rows nearly all the other traces were refused, while some CPU was idle. These builds shed slow traces at their origin, which the build with 86% did not.
We did not find out whether the shedding or the two threads for links held the last two rows back.

**Full size has shown no gain yet.** Two coordinators' profiles had 4,700 and 6,400 samples, against 4,800 and 5,400 before. Those were other machines, which lost much CPU time to other work, and the build had other changes too.

A waiting trace is as large as before: [12.9 kB](cheaper-deciding.md#memory), against an aim of 8. No reader's code or format changed, and reads were not timed.

## Against the floor

One profile of a pair at 3,400 traces/s each, with TLS, without rows 10 and 11. The kernel's time is included.

| Stage | Before, µs | After | Floor |
| --- | --- | --- | --- |
| Packing; of it zstd | 66; 16 | 61; 16 | 10 |
| Links | 50 | 33 | 12 |
| Pieces, offers and verdicts | 65 | 45 | 11 |
| Making the seal | 22 | 20 | 6 |
| The fleet's thread | 22 | 12 | |
| The store's client and the runtime | 22 | 17 | 2.5 |
| All | 246 | 188 | 42 |

Packing's floor is a copy with no search terms, which the disks have no room for. No line of the packer has over 3.4% of its samples.

## Other designs, and what failed

| Attempt | Result |
| --- | --- |
| One thread decides and keeps the fleet, as with `--threads 1` | 189 µs against 212, before these changes. That thread is then the ceiling. |
| One part on its own thread, and one thread for links | 134 against 146. It has the same ceiling, and some traces already queued at 4,700/s. Row 11 tries for its gain without that. |
| Turns and steps every half of a beat | 189 against 214. An answer then misses the next frame, by the arithmetic of the steps, so a walk would take twice as long. |
| Packs every 250 ms at any rate | Taken back before it ran at full size. They would fill early there, and leave out of step with other coordinators', with a round of Raft each. |
| zstd with matches of at least 7 bytes | No quicker, for 45 to 60 B. |
| Fewer packets | Not built. A link is at [three for each beat](answering-on-the-beat.md) already, and a longer beat doubles each walk. |
| Profile-guided optimisation | Not tried. `cargo install` would need a stored profile that fits its compiler and the source. |

**Wrong guesses.** We expected the frees across threads to be a large part of the gap, and they were 3%. We expected prefetching to remove its misses, but many samples only moved to the prefetch, as they did [before](link-threads.md).
A prefetch that waits for a walk of the page tables would fit that.
