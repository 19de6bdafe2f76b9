# A trace's bytes, from the link to the disk

## The problem

In a storm at 200 hosts a coordinator took 250 µs a trace. Packing had 28% of that, making the seal 18%, and the links 15%. The aim for these together was 50 µs.
A trace also took about 20 kB on all replicas, with an aim of 12 to 15, and [the second full-size run](full-size-runs.md) had filled its disks.

**Both aims are missed.** Those three parts now take about 87 µs, of a coordinator's 143, in one run on a shared machine; the rest of the coordinator was changed meanwhile too.
A pack is a tenth smaller. By the table below a trace takes 19 kB on three replicas before its term index, where it took 21.
The next full-size run had these changes and many others. It stored all 11.4 million traces at 18.7 kB each, with indexes, which just filled the disks.

## Where the bytes go

One replica. The traces are 8,000 from `storm --hosts 1000`, with their real evidence, in packs of 100. The two columns have different seeds, and the later one's spans are 1% longer.

| bytes a trace | before | now |
| --- | --- | --- |
| IDs, times and random values, which cannot shrink | about 2,600 | 2,519 |
| The note, nearly all of it the search filter | 917 | 928 |
| Words of statements | about 570 | 759 |
| The rows' codes | about 300 | 267 |
| Skeleton, evidence, sources and new words | about 1,450 | 899 |
| **The pack** | **5,929** | **5,398** |
| The search segment, which has the filter again; by its format | 970 | 970 |
| The index by trace ID | 45 | 45 |
| The term index, two minutes later; as measured earlier | 490 | 490 |

The figures with "about" are from [the earlier measurement](values-in-packs.md). The benchmark's seals have no watch and no trigger in the directory, which adds about 25 B now and 45 before.

So 15 kB needs a replica of 5,000 B, and the random values and the two filters alone take 4,250. **The filter's second copy is the one large saving left.**

## What was built

| change | its own gain |
| --- | --- |
| A small trace's skeleton holds its pieces' digests as they came | Making the seal fell from 17.5% of the samples to 12.5. A waiting trace no longer keeps a second copy of them. |
| *Echoes*: a pack leaves out what a skeleton repeats of its spans. Sources share patterns. | 5,929 B to 5,504, with the row above. Packing is no quicker: finding echoes takes 3.5 µs, about what zstd saves. |
| A reader decodes one entry's evidence and sources. Its IDs and times lie apart from the rows. | A prior takes 43 to 60 µs. The former time was not measured; it decompressed twice the bytes and decoded 22 entries and 200 sources. A whole read took 282 µs and takes 225 to 260. |
| A piece's digest has flags in place of repeated fields, and covers have their own form | 210 B less for zstd, and 40 less on the disk |
| The directory lists what its entries share once, and is read without serde | 27 B less in the benchmark. Its time was not measured. |
| Long statements are coded as words unless they have lines, and the table of words is two-way | 120 B less, for the same time |
| A coordinator has huge pages beyond its warm memory | 191 µs to 174, and 755 MiB resident to 1,107 |
| A coordinator's threads keep free blocks in arrays | 222 µs to 210, and with huge pages 174 to 164. The allocator fell from 14% of the samples to 8. It costs 64 to 136 MiB. |

The last two were measured with three clusters side by side on twelve cores, at 100 hosts and 5,000 traces/s, one run each. Over the whole load, not only its peak, they gained 7% and 3%.

**Huge pages gain less in a deployment.** `backtrail up` gives this coordinator 50 MiB of warm memory, and the default is 2 GiB, which had huge pages already. One GiB of warm memory gave the same gain, 222 µs to 194.
The full-size coordinators held 2.8 GB, so there it covers only the last part.

`cargo bench -p backtrail-api --bench query`, with 100,000 traces, ran twice beside 0.5.0. Median ms, with 0.5.0 in brackets: a read 2.6 and 3.4 (3.5 and 4.4); a search by host 68 and 87 (70 and 84);
for one trace's attribute 35 and 42 (43 and 48). A million spans as protobuf took 4.3 and 3.6 s (3.2 and 3.4), for 4% more bytes.

## What failed

| attempt | result |
| --- | --- |
| A template's constants hashed once and laid beside its prefixes, a cheaper probe for echoes, and less sorting of pools | 246 µs against 246, side by side. The commit "Take back the hashed constants and the cheaper searches" removed them. |
| zstd with long least matches, and almost only Huffman coding for the words | A quarter less time in zstd, or about 2.5 µs, for 80 B on each replica. It needs the library's experimental interface. |
| Sorting a pack's traces by their entry, so that like traces share a block | 43 B. |

**Wrong guesses.** I expected echoes to save time as well as bytes. I also took the compressed text for evidence, when nearly half of it was words:
the lab's long statements were stored as they were, and common words that shared a slot kept displacing each other.

## Not built

| design | why not |
| --- | --- |
| No filter in a pack. The leader makes filters as it makes the term index. | It would save 2.6 kB on the disks and on the network, and the coordinator's hashing. But the leader would open every block during the storm, at 20 µs a trace, or fresh traces could not be searched. |
| Followers' segments have rows and no filters | It would save 1.7 kB. After a change of leader, searches would wait for the filters to be read from the log. |
| 16 bits a term in place of 20 | It would save 1 kB, and [triple the false candidates](search.md). |
| Each trace read from the disk alone | A block's shared strings are what keep statements small. A read still fetches and checks a whole block of about 120 kB. |
| Cheaper idle links | At 1,000 hosts, six tenths of the link threads' time was in the kernel's `send` and `recv`. Only [fewer frames](link-threads.md) would help. |

Packing is now 35% of a coordinator, and flat: rows and their hashes 16, zstd 8, words 3, echoes 2.5 and the filter 2. A third of the rows' own samples wait for templates to come from memory.
