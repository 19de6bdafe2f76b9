# A compressor of our own

*It was replaced in 0.4.0 by [templates](templates.md), in the pool and [on links](values-on-links.md).*

## The problem

The design expected LZ4 to give 3.4x for 1% of a core. On spans with a fifth of their bytes fresh it gave 2.0x at about
700 MB/s (cf8f102). The agent needs about 2.7x. With record headers a host makes about 18 MB/s, so
a compressor that runs at 450 MB/s takes 4% of a core alone.

## What was measured

Blocks of real SDK records from four hosts of `storm-unthinned`, 40 MiB each. Sizes are exact. Speeds are each block's
best of several passes, with the block in the cache, on a busy machine. Trained dictionaries are 256 KiB, from the
host's own first 100 blocks, which are left out of every figure.

| compressor | 64 KiB units: ratio, MB/s | 4 KiB units: ratio, MB/s |
| --- | --- | --- |
| `lz4_flex` | 2.47, 625 | 1.74, 605 |
| zstd -1 | 2.89, 503 | 1.91, 360 |
| zstd -1, trained | 3.21, 455 | 2.97, 377 |
| zstd 1 | 3.56, 470 | 2.17, 152 |
| zstd 1, trained | 4.07, 419 | 3.62, 220 |
| squeeze | 3.02, 1,180 | 2.81, 1,199 |

zstd makes smaller blocks, and might meet the memory goal of 384 MiB. But it would use the whole CPU target by itself,
more in the small units that [reading needs](agent-pool.md), and its dictionary must be trained and retrained on the
host. LZ4 has neither the ratio nor the speed. The pool built on LZ4 is 66ea2e1.

## Why it is faster

A general compressor hashes its way through the random IDs, where it can find nothing. Spans repeat *whole fields*, and
protobuf says where each ends. So squeeze makes one look-up a field, in a dictionary that outlives the block, packs hex
digits in pairs, and leaves only free text to LZ4. A field enters the dictionary once three blocks have had it, which
keeps one request's IDs out. There is no training step.

The price is about 600 lines of our own on the path of every byte. To contain that, the encoder's reading of records
is only a guess: each operation is checked against the bytes it stands for, a block never grows by more than its header,
and the decoder knows nothing of records. Tests round-trip mangled records and decode damaged blocks.

## On the links

Frames of 10 kB gave LZ4 2.0x at about 600 MB/s. A 32 KiB dictionary for each agent, of which each connection is sent
the new part, gave 3.0x at about 1,500 MB/s (fbd3d19). Long values are matched by their first 32 bytes, since one
statement comes in many lengths.

## What did not help

- **A cheaper hash and comparison** for fields of up to 32 bytes, in place of xxh3 and `memcmp`: a best of 1,410 MB/s
  against 1,398, and a ratio of 2.76 against 2.81. Dropped. Inlining three helpers and a short path for one-byte lengths
  had given the 1,398, from 1,283.
- **Judging it warm.** In a storm an agent sleeps between turns, and three quarters of the look-up's time was cache
  misses in its three tables. Streaming through them once before a turn's work cut agents' CPU by 12% (2593f79).

## A second pass for speed

The format did not change, and every block was also decoded by the old decoder. Blocks were in the cache, on a busy machine;
each figure is the median of nine runs that alternated with the old code. *Uniform* is the OTLP benchmark's spans. *Mixed* has
sizes of 150 to 3,500 B, and Begin, Call, Reply and End records.

| encoder | uniform, MB/s: old, new | mixed |
| --- | --- | --- |
| One inlined pass into a sized buffer; short fields as four masked words | 2,232, 1,546 | 1,080, 962 |
| The same with `array::from_fn` and `zip` written out | 2,085, 1,771 | 1,005, 968 |
| **And hex digits packed with `wide`'s vectors (8250dfe, kept)** | 2,281, 2,844 | 1,075, 1,178 |
| And each attribute guessed from the one before it (4cbdaea) | 2,285, 3,113 | 1,107, 1,158 |

The ratios were 4.025 and 2.385, against 4.025 and 2.388. Decoding went from 6,180 to 6,854 MB/s, and from 3,048 to 3,475.

The first two rows trusted the compiler. It left small helpers as calls inside so large a function, and it vectorised the
check of the hex digits but packed them byte by byte. Only the disassembly showed either.

Guessing should have saved five of a span's twelve look-ups and most of its parsing, and was expected to gain a third. It gained 9% where
every span has one shape and nothing elsewhere, with a flat profile. That is about 2% of the intake for a hundred lines, so it was removed.

**Compressing once for both pool and link** was not built. In a thinned storm on 100 hosts the encoder's pass is 11% of the agents'
time, for pool and link together, and nearly every piece is read from a hot slot, before the pool has compressed it. Half of that is the
most to be gained, and coordinators would have to hold each agent's 256 KiB dictionaries.
