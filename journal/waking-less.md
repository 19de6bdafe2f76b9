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
