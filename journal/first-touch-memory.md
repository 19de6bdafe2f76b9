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
| Touch 1 GiB at start on a side thread, and never give memory back | Chosen for coordinators and store nodes, as `--warm-memory`. |

**Cost.** An idle coordinator or store node shows 1 GiB resident, and one that has been through a storm stays at its peak.
Agents do neither: they share a host with the application, and their pool is touched once, at the pace of the traffic.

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

**Open.** The default of 1 GiB is below a storm's peak of 1.6 GiB, and the p99 wait was 1.9 to 3.5 s with it against 1.2 s with 3 GiB. And never giving
memory back is why store nodes failed the soak. Purging everything but the warm part would answer both.
