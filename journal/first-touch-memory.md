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
