# Quick filters

## The problem

Any filter but `key=value` read every trace of its range on the node that was asked, one trace at a time and as OTLP. A comparison with no match
in 100,000 traces took 11.4 s, at 262 µs a trace, where a peer that skips by bounds took 11 ms. The aims were 20 ms for that search, and 15 µs a trace for a filter that
nothing narrows.

**The first aim is met. The second is missed: a scan takes 30 to 58 µs a trace.** [Skimming blocks](skimming-blocks.md) later took a third off.

`cargo bench -p backtrail-api --bench filters` checks every answer. **All figures are from two cores of a shared machine whose load average was 80 to 200, in a build without LTO.**
The same code varied by half between runs, so the changes inside a block were counted in instructions, under Valgrind. No quiet machine was measured.

| | before: 6,000 traces, one search each | 100,000 traces on three nodes, stored at 1,000 a second, three searches each |
| --- | --- | --- |
| `message.size>N`, no match | 127 µs a trace | 4.2 ms, and 6.5 at the slowest |
| The same or `duration > 1s`, in TraceQL | 133 µs a trace | 3.8 ms, and 6.3 |
| `message.size>N`, five matches | 129 µs a trace | 640 ms: it tests five segments |
| `message.size>0`, a page of 20 | 27 ms of CPU | 28 ms of CPU |
| `request.id^=z`, no match | 112 µs a trace | 41 µs a trace |
| A pattern, and a relation between spans | not recorded | 48 and 49 µs a trace |

On one node, 400,000 traces were stored at 5,000 a second. Each search was made once.

| | in the first minute or so after the load | with the term index |
| --- | --- | --- |
| `message.size>N`, no match | 15 s, at 43 µs a trace | 9.9 ms |
| `message.size>N`, four matches | 12 s | 850 ms |
| The three filters that nothing narrows | 50 to 58 µs a trace | 30 to 37 µs a trace |

The first column is what a storm's last two minutes cost. Its later rows may include the measuring that had begun by then.

## Extremes

| where they could be made | verdict |
| --- | --- |
| By the coordinator, in each pack | Rejected. It would cost every trace of a storm CPU and bytes, and change the format. |
| In a segment's table | Rejected. A segment is written from notes, and no store node opens a block then. Every table is in memory, too. |
| In a new section of a run | Rejected. A follower of 0.7.0 could not copy the run. |
| **As terms of the term index** | Built. No format changes, and merging and copying come free. A run without the mark skips nothing. |
| **In the leader's memory, for what the term index lacks** | Built, for a calm node only. A store of 100,000 traces is mostly unfinished segments and the last two minutes. |

The plan was a term for each one bit of a number, which needs up to 32 lookups in each run. Hex digits need at most 8, for about 120 terms a numeric key. Bytes would need 4, for 1,000.

A comparison counts text that spells a number, so every text must be looked at. As a `Probe` over all facts that took about 10 µs a trace. `Table::numbers` keeps each field's integers
in an array, and rejects hex IDs without unpacking them. The seeded tests of queries and filters check that it rules out no match.

| thousand instructions a trace | before | after |
| --- | --- | --- |
| Opening a block | 148 | 113 |
| Its terms | 122 | 122 |
| Its extremes | | 36 |
| **The term index's reading** | **270** | **271** |

Opening got cheaper in two places. The words' decoder works in windows of a fixed size, and a known string no longer returns through memory.
Reads by ID open blocks in the same way. A calm node does pay more: its leaders open each block once more.

## Sifting

A shard tests its own candidates, greatest key first, and stops at twice its share of the page. So a filter that most traces meet costs no more than it did.
A commit's directory gives the blocks of its lone seals, and only other traces are looked up by ID. Whatever the shard cannot decide stays a candidate, and the asking node still reads every result.

Rulings change a verdict without a new seal. A query of the verdict is therefore tested under both verdicts that rulings can give, and is decided only if they agree.

**A wrong guess.** I took a search's rounds to be cheap. Each began again at the highest floor of any shard, so the other shards tested the same traces again. Keeping each shard's
progress, together with the cheaper opening, took a prefix from 55 and 59 µs to 41. With `.*text.*` made a plain search too, a pattern went from 73 and 81 µs to 48.

## What is left

Testing a block in memory takes 14 to 18 µs a trace at best on this machine, and about 143,000 instructions. Some 60,000 of them decode the block's text, 31,000 its rows and 23,000 test one field.
The node then takes two to three times that long. The kernel had 7% of its profile, and I suspect that busy neighbours and cold caches are most of the rest.

- A filter cannot skip the text, since layouts and constants are in it. Moving those out would help only filters on varying numbers and hex IDs. Reaching 4 µs needs a column for each key, which is a new format.
- Parts in a bucket have no extremes. Their traces are sifted, after a lookup by ID.
- Extremes for each commit would spare most of the 640 ms of a rare match.
- Sifting reads past the page cache, four runs of blocks at a time. Its effect on a storm's commits has not been measured.
