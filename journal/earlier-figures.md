# Figures that were not measured again for 0.6.0

Those that name no commit are of 0.4.0 (2ed5308). Version 0.3.0 is 1e16f32. [The manual](../docs/performance.md) has the methods.

## Control traffic, simulated

`backtrail-sim cost --hosts 2000 --coordinators 1 --traces-per-s 12500 --routes KIND` plays one of six coordinators in the full storm. It counts
[control messages](../crates/sim/README.md), uncompressed and without spans, and says nothing of CPU. The figures are for commit 6bd5f61.

| `KIND` | Calls | The coordinator's messages/s | MB/s |
| --- | --- | --- | --- |
| `direct --all-calls-direct` | Dialled and answered | 517,000 | 19 |
| `direct` | The same, by default | 548,000 | 145 |
| `mesh` | All proxied | 547,000 | 145 |

The difference is the roll calls: without [`--all-calls-direct`](../docs/coordinator.md#declaring-that-all-calls-are-direct), every trace costs 5 bytes for each host in the fleet.

## The share called complete, simulated

`backtrail-sim cost --hosts 60 --traces-per-s 500 --routes KIND FLAGS` plays 1,000 requests of 12 visits on 12 services. The table gives revision 1's share that is
`complete`, and in brackets the share that is *whole*: it has every span, and no gap but `unverified`. Requests that ran on the silent host, or whose exporter dropped a span, are left out.
The figures are for commit 6bd5f61.

| Fleet | `FLAGS` | `direct` | `mixed`: 1 call in 8 is open | `mesh` |
| --- | --- | --- | --- | --- |
| Rust SDK or plug-ins |  | 100% (100%) | 99.8% (99.8%) | 100% (100%) |
| The same, one host silent | `--silent-host` | 0% (100%) | 0% (99.8%) | 0% (100%) |
| The same, with calls declared direct | `--silent-host --all-calls-direct` | 100% (100%) | 24.4% (99.8%) | 0% (100%) |
| One stock service | `--stock-percent 5` | 0% (100%) | 0% (98.6%) | 0% (100%) |
| The same, with its route declared | `--stock-percent 5 --declare-routes` | 37.9% (100%) | 37.2% (98.4%) | 37.9% (100%) |
| All stock | `--stock-percent 100` | 0% (100%) | 0% (93.6%) | 0% (100%) |

With `mixed`, a trace that is not whole lacks work that began or was exported after `as_of`, such as a message's consumer, and a later revision has it.

## The request thread

A visit of 3.33 spans, in three alternating runs on an idle machine with AMD EPYC cores:

| ns | 0.4.0 | 0.3.0 |
| --- | --- | --- |
| One thread | 346 (340–352) | 342 (341–352) |
| Eight threads | 370 (361–384) | 467 (350–543) |

On a busy machine with Zen 5 cores, 0.4.0 took [14 to 21% longer](values-from-the-sdk.md#the-request-thread) than 0.3.0 on one thread.

## Application latency

These are one run each of 0.4.0, which signed no trails, on an idle machine, with the rounds of all chains added up:

| `--host-cores` | `--scenarios` | CPU a visit, untraced | Rounds | CPU added: service, agent | p99 | Control | Shown |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | `quiet` | 0.60 ms | 160 | 10.9 and 3.0 µs | +2.1% (+0.8 to +3.2) | +0.5% | No |
| 4 | `storm` | 0.60 ms | 180 | 11.6 and 4.2 µs | +2.6% (+1.3 to +4.5) | +0.5% | No |
| 1 | `quiet` | 0.56 ms | 490 | 9.2 and 4.3 µs | +1.8% (+1.0 to +3.02) | +0.1% | No |
| 1 | `storm` | 0.55 ms | 210 | 10.9 and 7.3 µs | +3.3% (+1.9 to +4.2) | −0.4% | No |
| 1 | `storm`, with `--work-us 2000` | 2.2 ms | 315 | 12.2 and 13.0 µs | +0.8% (+0.2 to +1.4) | 0.0% | Yes |

So the promise is shown for visits of 2.2 ms, in the hardest case. For visits of 0.6 ms the p99 rises by 2 to 3%, and the promise is not shown. Nothing between the two was run.

Version 0.4.0 adds 0.79 of the CPU that 0.3.0 added to a visit: 14.3 µs (14.2–16.7) against 18.2 (14.8–22.4), in three alternating runs of `--scenarios quiet --rounds 4`.

## The agent

On a busy shared machine with AMD EPYC cores. The first three rows are three runs of each version side by side, and the last two are five alternating rounds.

| | 0.4.0 | 0.3.0 |
| --- | --- | --- |
| CPU at 9,000 visits/s from the Rust SDK | 1.65% of a core (1.58–1.70) | 4.21% (4.10–4.46) |
| History | 60.7 s | Over 65 s |
| Memory | 360 MiB: the pool 280, a ring 32, heap and code 48 | 478 MiB |
| OTLP over gRPC, thousand spans/s a core | 848 (721–1,080) | 890 (793–1,107) |
| OTLP over HTTP | 1,099 (888–1,371) | 1,108 (1,086–1,240) |

A host with ten times that traffic (`--rate 90000 --seconds 15`) kept 6.8 s in version 0.3.0. Give such a host a larger pool.

| Spans | As OTLP records | In the pool |
| --- | --- | --- |
| The lab's | 504 | 114 |
| Flask, with SQLAlchemy and requests | 502 | 48 |
| FastAPI, with the same | 458 | 46 |
| Express | 261 | 44 |
| Random letters, which never repeat | 556 | 395 |

## Reading

These figures are from a machine that was busy with other work. *Cold* means that the node's files were dropped from the page cache.

| traces | cold search, p50 and slowest of 10 | read by ID, p99: with 16,500 traces stored each second | beside 128 searches |
| --- | --- | --- | --- |
| 5 million | 34 and 48 ms | 7 ms | 20 ms |
| 50 million | 80 and 154 ms | 20 ms | 12 ms |

Building the term index takes about 60 µs of CPU for a trace of the storm, on its three replicas together.
