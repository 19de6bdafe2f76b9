# Skipping segments, and keeping searches out of the way of reads

## The problem

Three days of a normal peak are 400 million to 4 billion traces. [Search](search.md) read a row and a filter block of every
trace in its range, about 100 bytes each, so a rare value would take minutes. Searches also shared 64 disk threads with reads by
ID. Twelve shards make twelve scans, so six searches filled those threads, and a read queued behind scans of 1.5 s each.

`cargo bench -p backtrail-api --bench rare` shows both. It has one store node with twelve shards, and one-span traces with ten
unique values each. Every answer is checked. *Before* is the commit that added the benchmark, whose search is 0.3.0's with a
longer row. The 0.3.0 program itself was not run, since the benchmark's client speaks the new protocol.

**All figures are single runs on a shared machine of 32 cores, whose load average was between 60 and 520.** Bytes are the most
reliable, then CPU time, and wall time least. *Cold* drops the node's files from the guest's page cache, but not its inodes, and
not whatever the virtual disk's host caches.

## Reads come first

5 million traces, and 128 clients that each search again as soon as they are answered, for 12 s:

| | read by ID, p50 and p99 | slowest search | searches that were whole in one request |
| --- | --- | --- | --- |
| before | 880 and 2,026 ms (14 reads) | 5.7 s | 273 of 612 |
| limits alone | 1.9 and 74 ms (685 reads) | 3.3 s | 16 of 1,454 |
| limits and the term index | 4.1 and 25 ms (706 reads) | 1.4 s | 696 of 1,523 |

With no searches the p99 was 3 to 9 ms. At 20 million it was 1,267 ms before, and 51 and 42 ms after.

The limits are in `search/scheduler.rs`. Searches have their own threads, below the readers' priority. A node admits eight, and
refuses one that has queued for a second, which is what happened to most of those that were not whole. Scans take turns a segment at a
time, so a short search does not wait for a long one. The time left travels with each question to a shard.

The price shows in the second row: on a machine with no idle core, low priority and four scans at a time finished far fewer
linear searches. The limits are only tolerable together with the index.

A page's first candidate is waited for past the deadline, as long as the store's own timeouts allow. Otherwise a trace that takes over 3 s
to read would end every page in the same place.

## The term index

The first idea was to OR a segment's filters into one. That cannot work: each filter's bits are salted by its trace's ID, which
[was needed](search.md#false-candidates), and a filter does not give back its terms. So any second level has to read the spans
again, or have the hashes sent along, at 8 bytes a term on every link and disk. It reads them again, two minutes late, on one
low-priority task.

Two shapes were compared on paper, and only the second was built:

- **A Bloom filter for each segment**, transposed as the traces' filters are. At the rate that our filters have, 0.03%, 4 billion
  traces in 850,000 segments give 250 false segments for each search. It is still linear, and filters must have equal sizes.
- **Sorted postings** of (38 bits of hash, segment), merged eight runs at a time. A posting takes 3 bytes whatever the run's
  size, because a longer run has closer hashes and needs as many more bits for the segment. A lookup is two reads for each run.

Postings name segments and not traces, so a term that every trace has costs one posting a segment. A run lists its segments
exactly, and a segment in no run is scanned. Damage, a lost pack, an upgrade and a lagging indexer are thus one case, which costs only time.

| traces | | cold, p50 and slowest | CPU, cold | from the disk, cold | warm, p50 | CPU, warm |
| --- | --- | --- | --- | --- | --- | --- |
| 2 million | before | 171 and 547 ms | 310 ms | 226 MB | 74 ms | 223 ms |
| | after | 60 and 146 ms | 74 ms | 7.6 MB | 36 ms | 72 ms |
| 5 million | before | 840 and 1,150 ms | about 1 s | 694 MB | 35 ms | 660 ms |
| | after | 65 and 137 ms | 49 ms | 7.7 MB | 27 ms | 35 ms |
| 20 million | before | 3,719 and 6,592 ms | about 6 s | 2,828 MB | 367 ms | about 3 s |
| | after | 73 and 123 ms | 58 ms | 8.8 MB | 35 ms | 38 ms |

Ten times the traces cost 1.2 times the time and bytes. A second run at 20 million gave 48 and 142 ms cold. *Warm* is only the searches that
follow the cold ones, and after the change they still read 5 to 8 MB from the disk, since each wants other pages. The 588 segments of 20 million
traces were in 84 runs, and the 144 of 5 million in 144: a shard merges nothing until it has 32 segments.

### Five and fifty million

A later build, on the same machine at a load average of 150 to 400, with segments of exactly 4 MiB. One store grew from the first size to the second.

| traces | cold, p50 and slowest | CPU, cold | from the disk, cold | warm, p50 | read by ID, p99: alone, and beside 128 searches | first search after a cold start |
| --- | --- | --- | --- | --- | --- | --- |
| 5 million | 103 and 244 ms | 61 ms | 7.8 MB | 45 ms | 16 and 60 ms | 0.8 s |
| 50 million | 77 and 212 ms | 96 ms | 12.2 MB | 37 ms | 15 and 63 ms | 0.6 s |

Ten times the traces cost 1.6 times the CPU and the bytes, and no more time. The 50 million took 20 GB, and the node held 434 MiB. One shard had 123 segments in 18 runs.
While the node stored 134,000 traces a second, which was all that it could, reads by ID had a p99 of 55 ms and it had 445 files open.

With the present segments, at a load average of 80, 5 million gave 34 and 48 ms cold. Reads by ID had a p99 of 7 ms during an ingest of 16,500 traces a second, and 20 ms beside the searches.
Fifty million (82d1b17) then gave 80 and 154 ms cold, and 40 ms warm. A cold search took 153 ms of CPU and 11.7 MB from the disk. Reads by ID had a p99 of 20 ms during that ingest, and 12 ms beside the
searches. So ten times the traces took 2.4 times as long at the median and 3.2 times at the slowest, in runs at different loads. The node held 1,340 MiB just after loading them.

My first run at 50 million gave 4.3 s cold, and 19 s at worst. The benchmark had waited a fixed five minutes, and the index of a store that was filled in minutes was not finished. That is
the cost of a backlog. Nothing showed it, so there is now a metric, `unindexed_segments`, and the benchmark waits for that.

### What it costs

| | CPU to index a trace, each replica | disk, each replica |
| --- | --- | --- |
| one span, ten unique values | 5 to 6 µs | 30 bytes, beside 410 |
| the pack benchmark's 40 spans | about 115 µs (14.3 s for 26 segments of 4,700) | about 490 bytes, beside 6,500 |

I had guessed 40 to 60 µs for the larger trace. Three replicas made it 345 µs, twice all the rest of a trace's cost on store nodes.

### Building it once

`backtrail-lab run storm --hosts 200 -- --tls`, with the two minutes' delay set to zero. The figure is the CPU time of the search threads of all three nodes, and includes about 12 µs
for the lab's searches.

| µs a trace | every replica reads the spans | the leader reads them, and followers copy |
| --- | --- | --- |
| Terms in a hash set | 366, while it was profiled | 167 and 187 |
| Terms in a list, behind a small table of recent ones | 254 | **95** |

I expected decoding the spans to be the cost. The profile put a third of it in inserts into the set, which is larger than the processor's cache.

A follower can copy only the run of a segment that it has too. Segments used to end at 4 MiB, so a replica that was rebuilt from a later commit would never again have had the same ones.
They now end at a commit that a hash of its position picks, once they have 3 MiB, and such a replica falls into step by itself. Copying the runs of overlapping segments would have needed no
such rule, but would have doubled the postings. The price of copying is a run sent to each of two followers, about 1 kB a trace by the runs' size. Their disk is unchanged.

At about 80 µs a node indexes 12,000 traces a second of the shards that it leads, so twelve nodes would keep up with the full storm. That is worked out, and not measured.

## Four billion traces, worked out and not measured

For traces of the larger kind, in twelve shards of 71,000 segments:

| | | from |
| --- | --- | --- |
| Runs | at most 59 a shard; a posting is merged 4.8 times | the merge rule, simulated over two retention periods |
| Lookups for one term | 1,400 reads, or 0.2 s one at a time | two for each run, at the 0.13 ms that opening a cold segment took here |
| Segments scanned in vain | 2.4, of 0.5 MB each | 650 billion postings over 2^38 |
| The last two minutes | 1.9 million traces at 15,000 a second, 0.1 to 0.2 s | the linear search of 2 million above |
| **A rare value** | **about 0.5 s** | the sum |
| Memory | 30 MB a replica, and about 1 MB for each search of it | 400 bytes for a segment's table and path |
| Open files | none while idle; 4 for scans and 9 for a merge. The index by ID keeps up to 256 for each replica. | files are opened for each use |
| Restart | 9 s until a replica can be searched, and more with cold inodes | each segment's table is read; replicas load side by side |
| Disk | 160 GB a replica, and 9 GB a node during a merge | 490 bytes a trace |

After a storm the unindexed part is larger: 30 s of it is 2.3 million traces more.

## What is still linear

- Conditions that are each in most segments, and seldom in one trace.
- Counting kinds, unless a term is rare. Its class, verdict, kind and duration skip nothing, because a later revision with another
  outline must be seen to replace the earlier one.
- A search reads segments in order of their latest trace, so one host whose clock is days ahead puts every segment first. For a
  common term the scan then ends at its deadline without getting any further back.
