# Pack format 3: foreseen heads and numbered words

## The problem

Packing was about a quarter of a coordinator in the storm and in `walk`. [Two attempts](pack-compression.md) had been judged on
the pack benchmark, whose spans all have one size. This time the traces were read back out of the store's files after real runs
of `storm --hosts 2000` and `walk`, and packed again. They cost 43 µs where the benchmark said 26: sizes vary, so few statements
repeat whole, every length makes a new stem, and each trace brings 1.3 kB of skeleton and 2 kB of sources.

The lab's text has 55 words, which flatters any dictionary. So every choice was also tried on two made-up corpora in the style of
OpenTelemetry's HTTP and database conventions, with lines of Python's library as their text: *conventions*, and *stacks*, where one
span in twenty has a stack trace of 2 kB.

The machine was shared and busy. Times are the least of five passes beside the old packer, and only their ratios count. Sizes are exact.

## Options

| option | result |
| --- | --- |
| Store what the agent squeezed, as it is | Not built. Terms need the decoded bytes anyway, and a block would need the phrases of some hundred hosts' dictionaries. |
| Keep each statement's compressed form from block to block | Not built. 4,800 statements take over 2 MB, and a miss costs as much as encoding one. |
| Larger blocks | Not built again. A search opens a block for each false candidate. |
| Foresee each head from the last; find long values by their first 32 bytes; number the words | Chosen (e024657). |

µs and bytes a trace, index included, in packs of 128:

| traces | format 2, LZ4 | format 3, LZ4 | format 2, zstd 1 | format 3, zstd 1 |
| --- | --- | --- | --- | --- |
| Storm on 2,000 hosts | 39, 7,996 | 28, 6,899 | 50, 6,874 | 35, 6,279 |
| The same without words | | 32, 7,494 | | 39, 6,560 |
| `walk` | 5.5, 906 | 3.7, 899 | 8.5, 757 | 5.7, 777 |
| Conventions | 31, 4,916 | 28, 4,758 | 37, 4,218 | 35, 4,094 |
| Stacks | 39, 5,702 | 35, 5,458 | 45, 4,692 | 42, 4,556 |

So the gain is 30% of the time and 14% of the bytes on the lab's traffic, but only 8% and 3% on the others, where words neither help nor harm.
Opening a block takes 190 µs against 159 with LZ4, and the same as before with zstd.

The pack benchmark, on a quiet machine, shows less: 15% of the time and 11% of the bytes with LZ4, and blocks that open 36% slower. Over 300,000 traces,
the medians of reads and searches moved by −20% to +21%, by kind; the slowest search for an absent value took 50 to 84 ms against 43 to 65.

## What went wrong

- **I expected 10 µs**, from 60 instructions a field. The first version ran 215 a field and 400,000 a trace. With `u32` places, and
  the work on text in functions of its own, the loop runs 98 and the trace 350,000, and the time fell by only 1 µs.
  What is left is flat: fields 29%, words 19%, LZ4 23%, and the rest copies, filters and sources.
- **Words made stack traces larger**, by 4% with LZ4 and 8% with zstd: a repeated line is one match as text, and several as codes. Text over
  768 bytes now bypasses them, for about 1.5% of the lab's bytes.
- **A word loop with no branch** ran 90,000 instructions a trace, and one with a branch 60,000, in about the same time.
- **The first decoder** was 45% slower than format 2's. Writing into a sized buffer, and keeping words as places in the letters, won most of that back.

## Effort

LZ4 gains 5% on the lab's codes for 2 µs, so a stream that hardly shrank is left alone for the next seven blocks.

At 1,500 traces/s a pack has four traces, bytes are the scarce thing, and 40 µs a trace is 0.06 cores. Level 5 is used there:

| zstd level | format 2 at 1 | 1 | 3 | 5 | 7 | 10 |
| --- | --- | --- | --- | --- | --- | --- |
| µs, bytes | 59, 7,622 | 45, 6,853 | 51, 6,722 | 87, 6,616 | 110, 6,588 | 236, 6,582 |

`walk` has few bytes, so it counted as quiet and used zstd. From 20,000 traces/s a cluster now uses LZ4 whatever their size, which costs `walk` 6% more bytes between nodes.

## The rest of the walk

The aim was 30,000 traces/s a coordinator core in `walk`, which is 33 µs a trace. It was missed. Three runs each on a quiet machine, where version 0.2.0 gave 20,100 to 20,750:

| step | traces/s a core |
| --- | --- |
| Format 3, and the traces split into four parts that shared every large turn (9809836) | 19,040 |
| One thread takes every turn until it is 85% busy (cfac44a). Digests of half the size; a piece fetches only its host's entry; references are counted together. | 21,500 |
| That, with every crate built as one unit. That makes a build much slower, so only the coordinator and the packer are. | 22,350 |

Packing fell from over a quarter to about a sixth, and nothing else is large. The deciding thread is about 30%, mostly cache misses on collections, which live for 200 ms.
Intake is 13%, the kernel 11%, the allocator 9% and writing postcard 9%.

- Keeping each part on one thread gained nothing over letting threads steal them: 21,200 to 23,700 against 20,500 to 25,000, side by side on a busy machine.
- Postcard writes about a byte a nanosecond, whether into a vector that it borrows, one that it owns, or an array. Only a serialiser of our own would be faster.
- A skeleton with a table of hosts would be under half the size, and save perhaps 5%. It was not built: until every coordinator was upgraded,
  an old one could not read it, and would close the trace to later revisions.
