# Packing spans

## The problem

In the storm, coordinators pack 75,000 traces/s of 20 kB, so each µs a trace is 0.075 cores of a budget of 16, with a
goal of 8. Each packed byte then goes to three disks, and the network goal allows about 5.8 kB a copy. One trace must
be readable without the rest of its pack, and a store node must not decompress on ingest.

Traces here are the pack benchmark's: the lab's span content, 12 visits, 1,200 skewed operations. The machine was
shared, and one timing could vary by half, so sizes are exact and times are only good for ratios.

## General compressors

µs and bytes a trace, median of five, by the number of traces compressed together:

| | 1 | 4 | 16 | 64 |
| --- | --- | --- | --- | --- |
| `lz4_flex` | 45, 10,237 | 43, 9,702 | 35, 9,551 | 34, 9,512 |
| C LZ4 | 31, 10,124 | 34, 9,691 | 33, 9,545 | 36, 9,508 |
| C LZ4, acceleration 4 | 26, 10,893 | 25, 10,076 | 27, 9,768 | 28, 9,690 |
| zstd -5 | 34, 10,638 | 32, 9,610 | 32, 9,034 | 29, 8,873 |
| zstd -1 | 61, 8,746 | 59, 8,144 | 48, 7,796 | 35, 7,713 |
| zstd 1 | 50, 7,458 | 43, 6,611 | 65, 6,149 | 41, 5,999 |
| zstd 3 | 89, 7,118 | 56, 6,282 | 72, 5,766 | 99, 5,441 |
| zstd 1, 110 KiB dictionary | 78, 6,146 | 70, 6,056 | 74, 6,168 | 68, 6,192 |

LZ4 halves these spans and no more, since it cannot shrink random hex. A trained dictionary helps only lone traces,
costs half as much CPU again, took 1.5 s to train, and would have to live as long as any pack that used it.

The first format compressed 64 KiB blocks whole, and hashed search terms in a second pass. That pass took 12 to 21 µs,
several times my guess, and the whole came to 3.6 cores and 10.5 kB with LZ4, or 4.4 cores and 7.4 kB with zstd.

## Splitting first

Both passes were rediscovering the structure of protobuf. `streams.rs` walks it once. A field that repeats becomes a
two-byte token and reuses its term hashes. IDs, numbers and hex at two digits a byte go to a stream that is not
compressed, and the compressor sees only tokens and new text. Decoding just joins pieces, so malformed bytes survive
without a second path.

Whole packs with their 677 B index, least time of 36 runs, the two formats run side by side:

| traces a pack | whole, LZ4 | split, LZ4 | whole, zstd 1 | split, zstd 1 |
| --- | --- | --- | --- | --- |
| 1 | 51, 11,134 | 41, 8,044 | 68, 8,349 | 64, 6,956 |
| 4 | 47, 10,506 | 38, 7,057 | 56, 7,409 | 45, 6,086 |
| 100 | 48, 10,504 | 32, 6,694 | 58, 7,408 | 41, 5,770 |
| µs to read one of 100 | 29 | 81 | 70 | 92 |

Split with LZ4 beats whole with zstd on both counts. Commit 6fd5bea replaced the whole-block format.

Both compressors stay. zstd saves 14% of the bytes for 9 µs, which is right when the byte target binds and wrong when
the core target does, so coordinators change to LZ4 when the cluster packs over 500 MB/s of spans. At first each went by
its own rate, 200 MB/s, and a storm spread over eight coordinators would never have reached it.

## Block size

| span bytes a block | bytes a trace, LZ4 | zstd | µs to read one, zstd |
| --- | --- | --- | --- |
| 64 KiB | 7,050 | 6,082 | 61 |
| 150 KiB | 6,686 | 5,764 | 164 |
| 300 KiB | 6,279 | 5,521 | 175 |

Single reads would hardly notice larger blocks, but a search reads one for every false candidate. I chose 150 KiB.

Once a store's cost was mostly its bytes, 320 KiB was the better trade: see the last section.

Sources are stored once a block and not once a pack. One ranged read with one checksum then gives a whole trace.

## What failed

I expected splitting to reach about 22 µs. It runs 363,000 instructions a trace with LZ4, of which the compressor has
about a quarter and no other function a fifth.

- Hashing only three words of each field, and comparing short fields in registers, gave 31 to 35 µs against 32 to 35.
- Testing and packing hex eight digits at a time in a `u64` ran 379,000 instructions. The compiler had already
  vectorised the plain loops.
- Negative zstd levels with Huffman coding left on never beat both LZ4's time and its size. With 300 KiB blocks, level -7
  gave 6,174 bytes in 41 µs and level -100 gave 7,927 in 34, where LZ4 gave 6,405, and takes about 32 µs on a quiet core.
- Reading a byte of each cache line ahead of the parser, since spans are cold by then, only moved the misses: splitting went
  from 77% of LZ4's time to 87%.

None was kept. A lone trace still takes about 7 kB, since its statements have nothing to repeat. Only a dictionary
shared between packs would change that.

## A second attempt at the cost

Packing was a quarter of a coordinator, and the aim was to halve it. It fell by a sixth with LZ4, and a fifth with zstd. Figures are the best of seven passes
over 8,000 traces in packs of 100, beside the old packer on a shared machine, where that took 29.5 to 31.6 µs.

| step | LZ4: µs, bytes | zstd 1: µs, bytes | µs to read one |
| --- | --- | --- | --- |
| Before | 29.5, 6,835 | 39.5, 5,915 | 69 |
| An attribute's term hash also finds its repeats and its stem; hex in SIMD; the next group is prefetched | 26.5, 6,824 | 36.5, 5,907 | 68 |
| Blocks of 320 KiB. Chosen. | 25.7, 6,344 | 32.7, 5,607 | 130, and 115 with fixed-size copies |
| 640 KiB | 24.5, 6,075 | 30.2, 5,374 | 243 |
| 1,280 KiB | 24.9, 5,884 | 29.1, 5,200 | 399 |

I expected the splitter to fall by half, and it fell by 3 µs. Its main loop still takes 16 ns a field. Its hottest line is
the look-up of a piece, which I took for a cache miss. Tables a third of the size, with IDs kept apart, moved that line from
8.5% to 5.3% and the total not measurably, so it is more likely the unpredictable choice between new and repeated.

The other third is the compressor on new text, 6,186 bytes a trace in 150 KiB blocks:

| compressor | µs | bytes |
| --- | --- | --- |
| `lz4_flex` | 9.4 | 2,773 |
| C LZ4; with acceleration 16 | 8.7; 7.5 | 2,758; 3,343 |
| zstd -1000 with Huffman coding, which hardly looks for matches | 6.5 | 4,422 |
| zstd 1; 3; 9 | 17.3; 21.8; 118 | 2,024; 1,876; 1,742 |

None is a better trade, since a byte costs the three replicas about 6 ns: leaving the text alone would save 9 µs and cost 20.

What is left is not to compress the same statements again in every block. A phrase book that a shard stores once and many
packs refer to would take out most of that text, its 9 µs and about a third of the bytes. It was not built: a trace would
depend on a second log entry, which retention, repair and every reader would have to know about.

[Format 3](foreseen-heads.md) replaced the splitter that this page describes.
