# Readers were most of a store node's cost

## The problem

In the [second full-size run](full-size-runs.md) twelve store nodes used 250 µs a trace, of which storing was about 55. The mean commit rose from 0.3 s to 1 s, and the logs have some 70 takeovers.
The readers' threads led the profile: changes of thread, the index's filters, pack directories, and fresh pages of the page cache. Each node read 100 to 300 MB/s from its disk, though the shard that it led took 40.

A storm on one machine showed more. The lab polls 50 times a second, each poll touches all twelve shards, and each shard had Raft confirm its leader. That is 1,200 heartbeats a second, against 150 packs.
[An earlier study](waking-less.md) had found that most wake-ups were not the commits', but not whose they were.

## What changed

| change | why |
| --- | --- |
| A read counts votes in place of a round of Raft | A majority that still votes for the leader after the read began proves as much as its heartbeats. Each answer to a poll carries its node's votes, so a poll of all shards needs no further call. Any other read asks one follower. |
| The index keeps its last save in memory, and remembers which IDs the tree lacked | A trace is looked up about seven times around its commit. Now only the first probes the tree. If revision 1 is in memory, so is any later one. A shard with no refusals looks for none. |
| A lookup checks a pack's directory only for keys from before the start | Only a saved index can [belong to another log](bugs/index-ahead-of-its-log.md). |
| Priors and the term index read many blocks in one job, past the page cache | [Fresh pages](first-touch-memory.md) cost more than the read, and the kernel read ahead. |
| The leader answers a shard's searches, and followers write their segments past the page cache | Bypassing it everywhere had slowed searches. The price is that searches are cold after a change of leader. |
| A socket wakes its reader once most of a pack has come (`SO_RCVLOWAT`) | A storm's pack is 13 packets or more. |
| A status's lists of replicas and delays go without field names | Twelve nodes give 860 statuses a second. A new field for a replica must now go beside the list. |
| A failed call hurries the polls of its own group only | It had every node polled 40 times a second. On a disk that other work had stalled, answering calls was a fifth of the stores' CPU. |
| Indexes are merged one at a time, at the readers' priority | All of a node's indexes fill at the same moment, and each merge took a core from Raft. |
| A lag moves leads and packs only once it has lasted 0.7 s | One sighting of 250 ms cost two changes of leader, and 10 s of packs that commit twice. |

A lease would have made reads free. But a takeover disregards leases, and they trust clocks. A filter of every stored ID would spare the first probe too, but takes 64 to 640 MB a replica for three days.

Counting votes first took the last *applied* entry as a read's position. But an entry's keys can be read a moment before it counts as applied, so a search could miss a trace that a read had just found.
A pause of 100 ms at that moment showed it at once. A leader now also waits for the entry that it is applying.

## Measurements

**These went in together, and their gains were mostly not measured apart.** The rows for the status and for hurried polls came after this pair.
`backtrail-lab run storm --hosts 60 --rps 12000 --coordinators 3 --stores 6 -- --tls`, with the stores in memory, one run each on a busy machine:

| | before | after |
| --- | --- | --- |
| Store cores over the load; in its steady 8 s | 1.49; 1.92 | 1.14; 1.53 |
| Raft's threads: cores; switches a second | 1.09; 7,640 | 0.74; 4,320 |
| Readers' threads | 0.55; 5,890 | 0.51; 5,010 |
| p99 of a read; of a search, ms | 46; 430 | 75; 563 |

The fall on Raft's threads is that of counting votes and of the sockets' mark. So short a storm reads no priors and hardly reaches the tree, so it cannot show the other rows.
What is left is flat. Parking and waking threads is a fifth of it, TLS and sockets a fifth, and lookups 1.6%.

### A long storm

Three nodes with three shards took 18,750 one-span traces a second for 150 s, which gives each the keys of a node in the full storm. In a second run one node was stopped at random for 40% of the time.

| one run each | mean commit in each 15 s, ms | p99 wait, ms | takeovers |
| --- | --- | --- | --- |
| Before; after | 10 to 11; 9 to 12 | 271; 270 | 0 |
| With the starved node | 11 to 15; 12 to 17 | 336; 336 | 0 |

So my guess was wrong that the index alone makes commits slow down. It takes machines that are short of CPU, and the last two changes above rest on the full-size logs alone.
The run did show what merges cost: the CPU for a trace was 10 to 14 µs in periods without one, and up to 30 with. Saves now hold 52,000 keys in place of 24,000, which halves the merges.

## A rebuild that ends during a storm

A rebuild's window halved whenever an append took 80 ms. In a storm every append does, so it stayed at one, which is less than the shard's new traffic. A node that was only short of CPU was held back in the same way.
The window now follows the harm: the leader's oldest commit, and its polls of that node.

Three nodes took 4,000 traces a second for 36 s. One lost its folder after 12 s, behind a relay that gave each connection 1.5 times a shard's traffic, as the separate machines do.

| two alternating runs | rebuilt after | p99 wait for a commit, ms |
| --- | --- | --- |
| Before | not in 40 s, twice | 421, 357 |
| After | 7.7 s, twice | 317, 317 |

Without the relay both took 1.2 to 2.1 s, which is why one machine never showed it.

The wider window and the later takeover did not slow `store-flapping` or `store-slow-at-peak`. Side by side with 20 hosts, the p99 of reads went from 173 and 194 ms to 169 and 174, and that of the wait from 747 and 831 ms to 845 and 753.
On crowded cores the new build missed the reads' gate of 200 ms in both, with 225 and 208. When both builds ran there at once, both missed it by far.

## At full size, and what is left

In the third run the stores took 11.2 cores for a third more traces, against 18.7 and an aim of 7. The mean commit stayed at 0.35 to 0.5 s, and the logs have three takeovers. Coordinators had stopped collecting traces twice, so not all of that is owed to these changes.

| what is left | why it stays |
| --- | --- |
| Readers take 0.2 to 0.4 cores a node, about a third of it in waking threads. | A poll still goes to a disk thread and back, in case a filter is on a disk that hangs. Answering it from memory first was not built. |
| A second thread for Raft | In one storm each of 12,000 traces/s, one thread took 1.10 cores and two 1.09. |
| The [term index](cheaper-term-index.md), from 120 s on | It opens every block once. |
| Each filter is on disk twice, in its pack and in a segment: 0.9 of a replica's 6.2 kB | If followers kept only rows, a search after a change of leader would read 30 times the bytes. |

The disks had no waste to remove. Nothing is preallocated, the reserve is 64 MiB, and the index by ID is 2%.
