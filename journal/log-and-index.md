# The log is the store

## The problem

Coordinators and stores together have 213 µs of CPU for each trace of a storm. A trace is 6 to 7 kB packed, goes to three
disks, never changes, is nearly never read, and expires in the order in which it came.

## The design

A key-value engine under Raft would write each pack to Raft's log, to its own journal, to a table, and again in each merge.
That was ruled out by arithmetic and not built: one copy is already 1.5 GB/s across the replicas.

So a pack stays in its log entry, written once with direct I/O, and retention deletes whole segments. Raft's snapshot
stands only for expired entries, so rebuilding a replica is ordinary replication. Entries take whole pages, so a damaged one
can be rewritten alone.

The leader decides each compare-and-set before it proposes, and logs the winners. Followers look nothing up, and the index
from trace to position is a cache that can be deleted. It is `lsm-tree`, because it runs without a journal of its own. A lookup
is point reads behind Bloom filters: revision 1, then 2, until one is missing.

## What the profiles showed

| found | change |
| --- | --- |
| With a runtime thread for each core, wake-ups were a quarter of a node's CPU. | Four threads (e7c5dc4). |
| Followers fell out of a 12 MiB cache on a saturated disk, and serving them took 600 MB/s from the writes that they waited for. | The leader keeps up to 64 MiB and pauses briefly (bbbce78). |
| A checker polling up to 300,000 IDs a second held the threads that Raft used at 99%. Range scans, which is how the index's skip list serves a point read, were 15% of the profile. | Hash maps for new keys (e7c5dc4), and a second runtime with its own connections for readers (0b4a14e). Polls ask no quorum (2c58f9e). |
| A round of Raft costs the same whatever it carries. | See below. |

### The cost of a round

The store took 48 µs a trace at saturation with two clients, and about 150 µs in a storm of 7,500 traces/s. I first blamed
bytes. Traces of one span showed otherwise: eight clients sending 960 tiny packs a second cost 2.55 cores, against 0.23 idle.
That is 2.4 ms and 27 context switches a pack, with no function of ours above 1%. Each coordinator sends each shard ten packs a
second, so adding coordinators made the store dearer.

Longer batching in the client would add to every trace's wait. Instead all clients send a shard's pack at the same instant of
the wall clock, and a busy leader waits 12 ms and proposes them together (c8d9a77).
Two alternating runs each, with `--tls`, on a busy machine:

| ingest benchmark | store cores before | after | wait p50 before, ms | after |
| --- | --- | --- | --- | --- |
| 8 clients, 8,000 traces/s of one span | 2.24, 2.22 | 1.10, 1.06 | 66, 65 | 66, 67 |
| 2 clients, 7,500 traces/s | 1.30, 1.22 | 1.13, 1.11 | 75, 75 | 80, 78 |
| 2 clients, 1,650 traces/s | 1.14, 1.19 | 0.99, 0.98 | 53, 56 | 61, 61 |

About a core of fixed cost remains once the store is busy at all.

### What did not help

- rustls reads its socket 4 KiB at a time. A 64 KiB buffer under it gave 87, 88 and 79 µs a trace, against 79, 85 and 87.
- One or two runtime threads gave 150 and 176 µs against 196 at 7,500 traces/s, in one run each. A node of three needs more
  than one in a storm, so the default stays.

With TLS, copying is about a fifth of a store's time, most of it inside rustls, and the cipher 7%. Writing packs from the
buffers that they arrived in would save at most the log writer's copy, 4 to 5%, and was not built.
