# A compressor of our own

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
