# Pack format 7: values go to the disk

## The problem

A coordinator spent 313 µs on a trace, and 82 of them on packing: 18 to make OTLP of the spans' values, 42 to split that again and hash
its search terms, and 22 in zstd. A probe that copied the values took 10 µs, but had no terms, templates or sources, and its packs were a fifth larger.
The disk was not allowed to grow. [An earlier design](values-on-links.md#why-values-on-disk-lost) had stored values with a dictionary for each shard, and was removed.

Spans also waited in a costly form. Each group held a slice of the read that it came in and three reference counts, and `--memory` counted
it as OTLP, which is five times what was held.

**Packing now takes about 0.65 of the time, and 0.95 of the bytes. The floor of 10 µs is missed by a factor of three.**

## What was built

1. **One buffer a trace.** A group has one reference count, for its link's source and templates together. A trace in the storm counts for 5.5 kB of `--memory` in place of about 20.
2. **Rows.** The packer walks a span's values beside its template, and sorts them into noise, text and codes. A template's constants give their terms once, when a link defines it. So does a source.
3. **A block has its own templates.** That had been rejected on paper, since 35 of a trace's 40 spans have a template that is new to their block, at 400 B each.
   But templates share a few *layouts*, and their constants are strings that the block has mostly had. A definition is then a few codes.
4. **A constant that only begins a value counts as part of the value.** The two must be joined to hash the term in any case. The whole string is then found by its first 32 bytes,
   as the splitter found it. This is what the earlier design lacked: it stored each statement's tail again.
5. **A reader makes OTLP of one entry.** Opening a block reads its codes into a table. That paid for blocks of 22 traces in place of 16.

Spans with no template still go through the splitter. If an agent sends values that do not fit their template, the block is written again as OTLP, which keeps any bytes.

## Measurements

`cargo bench -p backtrail-pack --bench pack -- FILES`, in packs of 100. *Storm* is the log of a store of version 0.5.0 after `storm --hosts 200`, with its real skeletons.
*Stock* is 10,000 traces of ten spans from the stock instrumentations of Flask, FastAPI and Express. Sizes are exact. Each time is the least of five passes, and a range
is over two or three alternating runs. The machine had two or three runnable threads for each core, and one build's time varied by half.

| traces | build | µs to pack: zstd 1 | LZ4 | bytes: zstd 1 | LZ4 | µs to read one, zstd |
| --- | --- | --- | --- | --- | --- | --- |
| Storm | Through OTLP | 55 to 60 | 39 to 46 | 6,027 | 6,590 | 191 to 255 |
| | Rows | 35 to 37 | | 5,845 | | 172 to 182 |
| | Larger blocks, and templates that differ only in a value's start defined once | 33 to 46 | 27 to 31 | 5,705 | 6,288 | 215 to 336 |
| Stock | Through OTLP | 9.0 to 13.9 | 8.1 to 10.0 | 1,044 | 1,095 | 123 to 179 |
| | Rows, one run | 7.7 | 8.2 | 945 | 974 | 115 |
| | Larger blocks | 6.3 to 7.4 | 5.7 to 8.3 | 931 | 992 | 97 to 106 |

Each last row has 11 B more in its note, for the doubt. Its gain in time is within the noise. A pack of one storm trace takes 7,378 B against 7,484, and is no cheaper to make, since zstd's level 5 is most of that.
Reading such a pack takes 32 µs against 23 to 30.

In the storm itself, on ten shared cores, packs took 5,730 B a trace with rows alone. Packing was still 31% of the coordinator's samples.

## What is left

| share of packing | work | bytes a trace, before and after zstd |
| --- | --- | --- |
| 27% | Walking 320 values, and hashing 240 of them | Noise: 2,606 |
| 23% | zstd on evidence, skeletons, sources and new words | 4,314; 1,425 |
| 14% | Numbering words, and the filter | Filter: 900 |
| 13% | zstd on the rows' codes, and on the words' | 820; 300, and 740; 571 |
| 7% | Finding repeated strings | |
| 4% | Looking templates up | |

The probe's 10 µs assumed that none of this is done. Terms are needed for search, and the rest is what keeps the disk at its size.

## What failed

| attempt | result |
| --- | --- |
| Lighter zstd with Huffman coding left on | Level −1 gave 5,882 B against 5,857, and −3 gave 6,053, with no gain that the noise let us see. Level −7 gave 6,433, −30 gave 7,235 and −300 gave 8,013. The last two saved 7 to 9 µs, and their bytes cost three replicas 8 to 13. |
| A longer least match and a smaller hash table | 5,939 B, and no quicker. |
| Blocks of twice the size | 5,615 B, but 281 µs to read one trace. |
| Larger blocks for all spans | Spans with no template are still decoded a block at a time, and reading them took 220 to 260 µs against 125 to 155. Their bytes now weigh more, so their blocks are as before. |

**Wrong guesses.** I expected rows to reach 12 µs, since they skip the parsing. Most of the splitter's time had gone into the values themselves, which rows handle too.
I took the spans for zstd's main input, and it is the evidence.

**Not built.** Copying values unsorted, with a dictionary for each shard, would take about the same disk and by my estimate half the time. It brings back a trace's dependence on a second log entry.

## Checks

Seeded tests send spans of random shapes through a learner and a link. They compare what is read with what was recorded, and the terms of the filter and of the index with those in the OTLP.
The fuzz target `rows` does the same for any template and values, and then damages the block. It ran 919,000 inputs with no failure.

Two faults were planted to try the tests. They missed one, a span with a byte too many, since they damaged every group at once and another fault always sent the block to OTLP. They now damage one value at a time.

## Memory

A coordinator's resident memory grew by about 15 kB for each waiting trace in the first seconds of a storm, of which the spans were 5.5. That includes the templates that links define meanwhile, so the aim of 8 kB is not shown.
Each prepared template had kept a second copy of itself, which is now made only when needed. A seal's skeleton and list of groups now lose their spare room. Neither gain was measured.
