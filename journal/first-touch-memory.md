# Memory that has never been touched is the dearest resource

**Problem.** A storm's profile showed a quarter of all CPU in the kernel's page clearing and faults. On 2,000 hosts it was
34% of a coordinator, just as the storm began.

**Wrong guess.** I took it for allocator churn. A loop that only wrote to fresh pages showed otherwise: on our virtual
machines the first touch costs 0.6 to 3.5 s a gigabyte, and a second touch 0.04 s. The hypervisor takes back pages that
the guest frees, so memory that is returned to the kernel becomes dear again.

That makes growth unstable. A node that falls behind holds more spans, so it touches new pages, so it falls further behind.

| option | result |
| --- | --- |
| Store nodes on tmpfs, to take the disk out of benchmarks | Slower than the disk: every byte stored is a first touch. The disk took 1.2 GB/s in three synced streams. Dropped. |
| mimalloc with huge pages, its default | An idle agent took 35 MiB, since each thread clears 2 MiB at a time. Turned off in 62fdc12. |
| Give freed memory back after 10 ms, mimalloc's default | Each wave of a storm pays for its pages again. |
| Touch 1 GiB at start on a side thread, and never give memory back | The first `--warm-memory`. Memory then only grew. |

**Cost.** An idle coordinator or store node shows its warm memory as resident.
Agents have none: they share a host with the application, and their pool is reserved at start and touched once, at the pace of the traffic.

**For benchmarks.** A first run on a fresh machine mostly measures the hypervisor. Compare only after a warm-up run.

**Kept memory grows under a steady load.** In the half-hour soak a store node reached 1 GiB and was still growing. With
`backtrail-lab run soak --hosts 20 --rps 600 --flagged 1 --seconds 150`, a counting allocator found 66 MiB in use after
90 s, mostly unwritten search segments, in a node with 285 MiB resident. Each of some 85 threads keeps its own pages for
each size of block, and without purging every page that was ever touched stays resident. One run of each:

| option | MiB resident after 150 s |
| --- | --- |
| No change | 321, 341 |
| Build mimalloc without its 4 MiB pages | 271, 282, 323 |
| 16 blocking threads for readers, not 64 | 295 |
| Purge after 1 s, turned on midway | 229, and level. It gives up warm memory. |
| Each blocking job ends by handing back its thread's empty pages | 229. Chosen. |
| That, and 16 threads | 221 |

At 2,000 traces/s for 180 s, the three nodes went from 576, 658 and 680 MiB to 508, 541 and 468, for the same CPU. They
were still growing, at about half the pace, so this is only part of a cure.

## Two arenas

Purging was all or nothing, and both were wrong. mimalloc can be handed a *pinned* arena, which it never purges, so the warm
memory became one, and purging is on again for the rest, every 30 s (1c0abe1).
A side thread touches the arena with `MADV_POPULATE_WRITE`, which changes no byte, so it can be in use meanwhile.

It works only if the warm arena is the one that is tried first, which the allocator's source showed and its manual does not:

- Arenas are tried in order of creation, and the first allocation creates one. Forbidding that on the first line of `main`
  was too late: `MIMALLOC_VERBOSE=1` still showed 1 GiB reserved, since Rust's runtime allocates before `main`. The
  option is now set from `.init_array`.
- With three arenas or more, threads start at different ones, and some would prefer cold memory for ever. So the second
  reserves the largest size, 16 GiB of address space.

After 640 MB of spans in one burst, with 32 MiB warm, the two coordinators went from 152 and 187 MiB to 86 and 88 within
41 s, and the store nodes from 122–125 to 93–97. What stays above the warm part is in use, or in pages that threads hold.

The half-hour soak then passed, with 128 MiB warm. The largest store node's highest reading in each five minutes was 271, 311,
328, 350, 353 and 351 MiB, in a sawtooth that follows the search segments. The early rise is about the size of the index's 64 MiB
cache; I did not confirm that it is that.

**The defaults.** A storm's peak was 1.6 GiB on a coordinator, above the 1 GiB default, and the p99 wait was 1.9 to 3.5 s
against 1.2 s with 3 GiB. A coordinator now gets 2 GiB. A store node keeps 1 GiB: three nodes that each took 19,000 traces/s,
as each of twelve does in the storm, peaked at 240 to 365 MiB. Neither default is over half of what the process may use.

**The page cache is first touch too.** Writing search segments through it was 14% of the store nodes' time in that run, all
in clearing fresh pages. Segments that come under 2 s apart now use direct I/O. Slower ones stay cached for searches.

**Search segments went back into the page cache.** With them written past it, the slowest search of 2 million traces had a p99 of 1.1 s (1.0 to 1.9), against
a required 1 s. The gain had been checked at only 600,000 traces. With the cache it is 0.5 s (0.35 to 1.1).

A second try had searches ask the disk for each segment's parts ahead of time (d374776, removed in 6696f4e). In three alternating runs the
store's cost fell from 57, 58 and 51 µs a trace to 53, 53 and 48. The slowest search of 2 million traces, on one node of an overloaded machine,
had a p99 of 1.26 and 1.56 s, against 1.46 and 1.02 with the cache. That does not show it to be harmless, and the saving is under half a core in
the storm, so the cache stays. The rest of a store node's profile is flat: copies 10%, the cipher 6% and checksums 5%. AES-128 and a map of new keys that is
sized once were kept, though together with pipelining they changed nothing outside the noise: 63, 47 and 60 µs before, and 52, 56 and 57 after.

**The limit comes from a library.** `heap.rs` first read the control groups' files itself. Dropping the limit would let a default of 2 GiB kill a
process in a small container, so it stays, and `sysinfo` finds it.
