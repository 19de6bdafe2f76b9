# Span bytes through the Raft log, or beside it

## The problem

A storm sends 500 MB/s of packs to each of three replicas. Raft libraries expect small entries, and the usual advice is
to replicate large values apart and agree only on their names. The fear was that a leader, which takes each pack in once
and sends it twice, would be the bottleneck, and that each byte would be written twice: to the log, and then to the store.

## The two designs

**In the log.** A pack is one entry, and the log is the store: nothing is copied out of it, and it is purged by age.

**Beside it** (d3128ab with `BACKTRAIL_PACKS_BESIDE=1`, removed in fd19bdd). The client sends the pack to all three
replicas, waits until two have synced it, and then commits its directory through Raft. Only writing and reading were
built. It had no recovery, repair or retention, so its figures flatter it.

## Measurements

`cargo bench -p backtrail-store --bench ingest` at d3128ab: three store processes and two clients on one disk and
loopback, without TLS. The runs alternated, on a 32-core EPYC virtual machine that other work kept at a load average of
70 to 170. Every run is listed, in order.

| `--rate 20000 --seconds 8` | in the log | beside |
| --- | --- | --- |
| traces/s | 19,726, 19,717, 19,742 | 19,715, 19,705, 19,739 |
| wait p50, ms | 83, 77, 90 | 86, 93, 94 |
| wait p99, ms | 170, 137, 159 | 150, 168, 170 |
| stores, cores | 3.01, 1.85, 1.69 | 1.71, 1.96, 1.81 |
| clients, cores | 2.46, 2.17, 2.14 | 2.33, 2.44, 2.30 |
| MiB a store | 824, 777, 753 | 796, 764, 779 |

| `--rate 75000 --seconds 4`, which saturated the machine | in the log | beside |
| --- | --- | --- |
| traces/s | 59,597, 53,709, 66,162 | 57,449, 56,856, 55,524 |
| wait p99, ms | 1,911, 2,126, 680 | 1,789, 1,606, 1,622 |
| stores, cores | 4.12, 3.36, 4.03 | 3.26, 3.76, 3.90 |
| clients, cores | 6.25, 5.56, 6.46 | 6.42, 6.10, 6.14 |
| MiB a store | 1,057, 1,015, 981 | 966, 1,170, 1,349 |

It is a tie: every pair of ranges overlaps. The message of fd19bdd says that packs beside the log cost more CPU and memory.
These runs lean that way for memory at saturation, and do not show it for CPU.

## Why the log

Neither fear came true. With twelve shards every node leads some, so a leader's extra sending is spread evenly, and both
designs move three copies. With the log as the store, both write each byte once a replica.

Beside the log, a write waits for two syncs in turn, and the coordinator's link carries all three copies. It would also
need a second copy of what Raft already gives: catching a replica up, knowing that a committed name has its bytes on a
majority after a disk is lost, and collecting packs whose commit never came. A tie does not pay for that.

Not measured: separate machines, where the coordinator's or a leader's link could bind first.
