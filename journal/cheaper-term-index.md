# A cheaper term index

## The problem

The term index cost 85 µs of a store's CPU for a trace, and storing the trace 55. The aim was 0.65 of their sum, and the index's floor was put at 20 µs.

**The index now takes 0.7 to 0.8 of its former time, and the sum 0.85 to 0.9. The aim is missed.**

The first guess was that each of three replicas builds the index, so that two thirds could go. That was wrong: [followers already copied it](skipping-segments.md#building-it-once).

## What changed

1. **Terms come from [rows](values-in-packs.md).** The leader makes OTLP only of spans that may have failed. A template's constants and a source give their terms once a block.
2. **A follower copies the run's file.** It had been sent the postings, which the leader decoded and encoded, and the follower decoded, sorted and encoded again.
3. **A merge works a bucket at a time.** It had taken every posting through a heap of iterators. Shards merge only from 32 segments on, which no run here reached, so **this gain is not measured**.

## Measurements

Opening blocks and hashing their terms, in `cargo bench -p backtrail-pack --bench pack` on a storm's traces, took 24 to 28 µs a trace before the first change and 17 to 25 after it.

`cargo bench -p backtrail-api --bench query -- --traces 200000 --index --rate 0`, with the store in memory. Version 0.5.0 was given the same benchmark, and each pair ran at the same time on the same three cores of
a busy machine. CPU is of all three nodes, less their idling. The second change was not measured apart from the first.

| a trace | 0.5.0 | now |
| --- | --- | --- |
| Storing, µs | 83, 64 | 85, 69 |
| Indexing, µs | 71, 87 | 55, 60 |
| Disk on all replicas, B | 19,968, 20,174 | 20,028, 19,989 |

The disk's figure moves by a few hundred bytes with the search rows that are still in memory. In a run of 60,000 traces the logs alone took 15,571 B against 16,150, and three search rows take 96 B more than they did.
This benchmark's spans all have one size, which suits the former format best.

## What is left

The leader's profile is flat. Of the indexing thread's samples, about a third open blocks, a quarter hash terms and drop repeats, a tenth sort, and a tenth sleep and wake for each block's read.

| design, not built | why not |
| --- | --- |
| Coordinators send each pack's fingerprints, which they have hashed already | About 190 a trace at 3.5 B each would add a tenth to the log, unless they bypass it. Then a leader must keep them until its segment is full, and still read the traces after a restart or a change of leader. This is the only way that we know to the floor. |
| Read a commit's blocks in one call | It would save at most the tenth that wakes threads. |

## Reads and searches

In six alternating pairs among 100,000 traces, a read by ID had a median of 2.2 to 3.1 ms against 0.5.0's 1.8 to 2.6. A search by host took 34 to 67 ms against 27 to 72, and a million spans as protobuf 2.6 to 3.3 s against 2.3 to 3.1.
The machine was too busy to tell these apart.

**Counting kinds is slower.** It took 65 to 74 ms against 42 to 58. Calls between store nodes had begun to name their fields, which was 3.9% of all searches' samples where postcard had been 0.5%. A shard's tallies now go without names.
Kinds then took 42 to 77 ms against 30 to 46, so that was not the whole cause. Opening blocks takes no more of their time than it did. The rest is spread over the store's threads, and has not been found.

## A second try

**The index now takes about half of 0.5.0's time, and the sum 0.67 to 0.92. The aim is still missed,** since storing is no cheaper in this benchmark, which has no readers.

The indexer reads 2 MiB of blocks in one call past the page cache, and opens them in one job. Packs had become cheaper to open meanwhile, and the two were not measured apart.
The same benchmark was stopped once it had stored its traces, and the nodes' CPU was read until the index was built, less their idling. Each pair ran at once, in memory, on a busy machine.
Only full segments are indexed, so the share of indexed traces differs between runs.

| traces | storing, µs: 0.5.0, now | indexing, µs | MB of runs |
| --- | --- | --- | --- |
| 120,000 | 48, 53 | 36, 16 | 142, 130 |
| 200,000 | 40, 40 | 68, 32 | 258, 209 |
| 200,000 | 46, 63 | 54, 29 | 221, 250 |

At full size the searches' threads still took about 0.4 cores a node once indexing had begun, or over 60 µs a trace. Letting the index wait until a storm ends would hide that and save nothing, so it was not done.

**Kinds are quicker than in 0.5.0.** Each of 50 kinds had two lookups of its example, each confirmed by a quorum, and then opened its whole block. The examples now share one lookup, and only their evidence is decoded.
Medians in ms, from two alternating pairs among 200,000 traces:

| | 0.5.0 | now |
| --- | --- | --- |
| Kinds; of a service | 38, 69; 53, 119 | 31, 45; 39, 62 |
| Read by ID | 1.8, 1.5 | 1.7, 1.8 |
| Newest; by host | 21, 29; 45, 74 | 22, 30; 45, 76 |
| An attribute of one trace; of none | 26, 51; 31, 49 | 37, 51; 32, 48 |

## A third measurement

**The sum is 0.76 to 0.77 of 0.5.0's, so the aim of 0.65 is still missed.** So is the disk's goal of 12 kB. The only change since the second try is that followers write their copies of a run past the page cache, which was not measured by itself.
A profile of twelve nodes in a storm, with call graphs, had no entry over 6%. The designs that could close either gap change what a pack or a segment holds, as [above](#what-is-left) and in [a trace's bytes](a-traces-bytes.md#not-built), and were not built.

These are three pairs of `--traces 200000 --index --rate 0 --rounds 30`, in memory. Each pair ran at once, on six cores each of a crowded machine. Both builds had no LTO, and indexed after 20 s in place of 120. Queries are medians in ms.

| | 0.5.0 | now |
| --- | --- | --- |
| Storing, µs | 38, 49, 47 | 40, 47, 48 |
| Indexing, µs | 72, 71, 73 | 45, 44, 44 |
| Disk on all replicas, kB | 19.6, 20.2, 20.2 | 19.6, 19.5, 19.3 |
| Read by ID | 2.5, 2.7, 2.5 | 2.2, 2.2, 1.9 |
| Newest | 22, 30, 27 | 23, 23, 25 |
| By host | 55, 57, 63 | 48, 47, 51 |
| By service, class and duration | 13, 14, 20 | 12, 15, 13 |
| An attribute of one trace; of none | 15, 12, 14; 14, 11, 12 | 8, 9, 13; 7, 8, 10 |
| Kinds; of a service | 46, 54, 50; 65, 76, 74 | 33, 34, 37; 40, 41, 43 |
| A million spans as protobuf, s | 2.8, 2.7, 3.3 | 3.1, 2.6, 3.6 |
| As JSON; as an outline, s | 4.3, 3.6, 4.9; 1.6, 1.6, 2.0 | 5.0, 4.8, 5.1; 2.0, 1.9, 2.1 |

Ordinary reads and searches are no slower. **A million spans as JSON or as an outline take 5 to 32% longer.** The JSON is 4% larger, and rows must first become OTLP, but we did not profile it.
