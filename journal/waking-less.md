# A store node's cost is waking up

## The problem

Twelve store nodes took 9.5 cores in the storm, and 4.4 at a fiftieth of its rate. The ingest benchmark with
`--tls --stores 12 --clients 8` showed the same on one machine: 1.81 cores at 1,500 traces/s, and 0.44 with nothing to do.
No function of ours stood out. The top of every profile was the kernel switching to a thread and waking one.

Counting explained it. Each coordinator chose its period by its own rate, so at 1,500 traces/s eight of them sent each of
twelve shards a pack every 25 ms, most with one trace. Each pack went to a disk thread and back to be decided. Beside that,
a node had 52 timers of 250 ms, four for each group whether it held the group or not, each with its own phase, and it
answered 20 pollers at 20 different moments.

## What changed

| change | why |
| --- | --- |
| Packs leave every 250 ms, by the cluster's rate; 125 ms once that would gather over 1 MB | A tenth of the rounds of Raft. Four traces together take 6,242 bytes each, and one alone 7,113. A storm's packs are large anyway, and waiting would only hold memory. |
| The leader gathers first, and decides all the packs in one job. It stops waiting when every coordinator's has come. | One hand-off for a round, not one for a pack. |
| Polls, heartbeats, chores and coordinators' syncs follow the wall clock | A node wakes for one burst. The intervals that detect failures are unchanged. |
| One thread for Raft where a node holds only some shards, and otherwise two | Threads of one runtime wake each other for every spawned task. |
| Large packs are received at the offset that they have in a log page, and written from there | No copy. An earlier note had dismissed this as 4 to 5%. |
| A storm's search segments bypass the page cache | Undone, since it slowed searches; see [first touch](first-touch-memory.md). |

One run each, on a shared machine:

| store cores, or µs a trace | before, 4 threads | before, 1 thread | after, 4 threads | after, 1 thread |
| --- | --- | --- | --- | --- |
| 12 nodes, idle | 0.44 | | | 0.20 |
| 12 nodes, 1,500 traces/s | 1.81 | 1.41 | 0.54 | 0.42 |
| 3 nodes, 19,000 traces/s, before the last change | 68 µs | 59 µs | 57 µs | 51 µs |

The price is waiting: at 1,500 traces/s the median commit went from 31 ms to 125.

With load in proportion to the nodes (3,500 traces/s for each), the busiest of 3, 6 and 12 took 0.21, 0.17 and 0.16 cores, in
three runs each. So a node's cost does not grow with the cluster. One disk could not take enough to saturate them.

## Not built

- **A runtime for each group of shards**, with its own connections, would give one thread's cost and four threads'
  capacity. One thread spends about 12 µs on a replica of a trace, which allows 500 MB/s a node; `--threads` gives more.
- **Not telling followers of each commit** would save a call a round, but searches wait for a follower to apply.
- **Deciding on Raft's thread.** With days of traces the index's filters are on disk, and one slow read would hold up
  heartbeats.
- **Fewer copies in TLS.** Copying is still a sixth of a storm's time, nearly all around rustls. The kernel here has no TLS
  offload, and a record layer of our own is not worth 5 µs a trace.

## A second look, at 0.4.0

`backtrail-lab run storm --hosts 200 -- --tls` stores 7,500 traces/s on three nodes. They took 1.3 cores while profiled and 1.1 with one Raft thread, and 0.3.0's took 1.2 in one run. The machine's load average
was 150 to 650, and the same build varied by a third, so only the counts below are worth comparing.

| share of the CPU time | |
| --- | --- |
| Raft and ingest threads | 54% |
| Readers, serving the lab's polls and reads | 22% |
| The lab's two searches a second | 12% |
| Log writers | 11% |
| Across all of these: the kernel, and in it switching to and waking threads | 45%, and 21% |
| TLS, copies and checksums, which are the floor for three replicas over TLS | about 10%, or 18 µs a trace |

So no work on a trace's bytes stands out. The nodes switched threads 7,000 times a second, and synced 316 times. Each of these was tried by itself, twice:

| | in 7 s | kept |
| --- | --- | --- |
| As it was, on three nodes with one Raft thread each | 47,300 and 46,300 switches | |
| The ledger's tally off the wall clock's timetable, where those runs had it on | 46,700 in the one good run | No difference, so it stays off. |
| No return of memory after disk work | 49,600 and 48,700 | No gain. |
| One thread for readers and one for searches | 43,600 and 40,900 | No: one slow read would hold up all others. |
| As it was, on six nodes | 33,100 and 32,800 writes to sockets; 64,500 and 58,900 switches | |
| The notice of a commit waits 150 ms for the next append | 30,800 and 30,100 writes; 61,700 and 59,400 switches | No. It is in the commit "Try delaying the notice of a commit until the next append". |
| And a storm's packs leave every 250 ms | 28,400 and 29,700 writes; 58,200 and 57,000 switches | No: the median wait rose by 120 to 160 ms. |

None changed the CPU time by more than the noise. I had expected half the rounds of Raft to save a fifth. Most writes and wake-ups are evidently not the rounds'. Not tried: larger writes
through TLS, and `SO_RCVLOWAT` while a pack arrives.

The largest cost was one that a short storm never shows, the [term index](skipping-segments.md#building-it-once).
