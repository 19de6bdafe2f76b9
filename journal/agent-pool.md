# The agent's pool, and when it is compressed

## The problem

A mean host records 9,000 visits/s, 15 MB/s of spans. A minute of that is 900 MB raw, and must fit in 512 MiB with the
indexes and a 32 MiB ring, for 4.5% of a core. So everything is compressed, and 95% to 99.9% of it is never read.

## The shape

- **A log, not a buffer for each trace.** Records are appended as they come, to blocks of 64 KiB, and the oldest block
  is evicted. Hindsight gives each visit a fixed buffer. With buffers of 2 KiB, which just fit a visit, its agent held
  45.8 s in 1,284 MiB beside ours with 62 s in about 500.
- **The index is a queue.** An extent of 16 bytes says where in a block a trace's records lie. Extents leave in the
  order in which they came, so hash chains that point backwards need no deletion: a link past the queue's front ends
  the chain. The queues are kept in pages (101adb9). One block that doubled would touch all of its capacity as it turned
  over, and one that grew by an eighth (bec7649) was copied again and again.
- **Pins are references.** In a storm 450 pins a second are made on each host, and nearly all end within a second, so a
  pin only lists extents. Records are copied only if they reach the end of the ring while pinned. Pins as copies were
  not built: they would need a second allocator that survives kills. The first version gave pins up *after* carrying
  them past the budget, which freed nothing for a whole lap and cost the pool its newest records (95e6307).

## The trade-off: when, and with what

Blocks wait in hot slots before they are compressed. Few slots compress a block while it is still in the cache, but
nearly every piece must then be decompressed. Many slots serve most pieces raw, and cost history. Four builds ran side by
side on a busy machine, three times: `backtrail-lab run storm-unthinned --hosts 12 --seconds 20 --pool-size 432MiB`.
No pool filled, so memory stands for bytes a second of history.

| build | commit | cores for 12 agents | their memory, MiB |
| --- | --- | --- | --- |
| LZ4 on whole blocks, 2 MiB hot | 66ea2e1 | 0.72, 0.72, 0.74 | 1,998 to 2,042 |
| squeeze at once, 256 KiB hot | edb2394 | 0.56, 0.57, 0.59 | 1,735 to 1,776 |
| **squeeze, 2 MiB hot (kept)** | eaa0bf6 | 0.53, 0.55, 0.56 | 1,772 to 1,776 |
| squeeze late, 27 MiB hot | c945040 | 0.51, 0.51, 0.53 | 1,965 to 1,986 |

LZ4 loses on both counts; [squeeze.md](squeeze.md) says why. Compressing late saves 7% of the CPU for 17 MiB a host.
The default pool has 2 to 4 s of history to spare and 17 MiB is 3 s, while CPU is at 2.8% of its 4.5%, so 2 MiB
stays. Compressing at once was expected to win on cache misses. In the agent's own benchmark it did not clearly do so
(3.38% and 4.15% of a core against 3.93% and 4.07%), and in a storm it lost.

## Reading one trace from a cold block

The first format compressed each block whole and cached up to 32 of them. The benchmark flagged visits in order, so
each block was decompressed once and the design looked fine. In a 2,000-host storm, asks come late and in any order:
decompression was 15% of the agents' CPU, and it grew as coordinators fell behind.

The benchmark now flags each visit up to a second late. With 5% flagged and a storm of roll calls, on a 96 MiB pool:

| unit of compression | CPU, % of a core | profile samples in the decoder | history, s |
| --- | --- | --- | --- |
| whole blocks, and no [sieve](roll-call-probing.md) (4d2fea2) | 10.66, 10.91 | 1,723 | 13.4, 13.2 |
| segments of 16 KiB | 6.88 | | 12.8 |
| segments of 8 KiB | 6.26, 6.26 | 385 | 12.8, 12.4 |
| **segments of 4 KiB (kept)** | 6.05, 6.13 | 218 | 12.5, 12.2 |

Segments share the dictionary, so they cost 7% of the ratio where LZ4's would cost 29%. That 7% took the default pool to
59.7 s, and it grew from 416 to 432 MiB.

Finding the segments' ends first took 15% of the agent's CPU: it stepped from record to record through a block that had
left the cache, one miss at a time. Reading one byte of each line beforehand brought it to 5%.

## Reserving the pool

The pool's file was sparse, so that a quiet host paid only for the pages that it used. The agent checked for room at start, which
proves nothing about later. With a 32 MiB pool on a 48 MiB tmpfs that a neighbour then filled, the first span killed the 0.3.0
agent with SIGBUS, and it could not start again.

Catching the signal, as rings do for a truncated file, would keep the process and lose the pool. Reserving a little ahead of the
log's end would shrink the history just when the host is in trouble. So the agent takes every page at start with `fallocate`. In the
same test it took 60 MB of spans, restarted on the full file system and kept its pool. The cost is that an idle host holds the
whole pool, and that a machine with many agents needs room for all of theirs.
