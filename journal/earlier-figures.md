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

### The plug-ins

These came from the benchmarks before [they were joined](promise-5-in-five-languages.md).

A request makes one call. In Python and Node it has three or four spans, and two more under FastAPI, and requests come back to back. In Java, and for Go's p99, it has two spans, at half load.
The figures are µs of CPU that tracing adds, as the range of up to three runs on an otherwise idle machine. Rows with a star are from a busy one. Go's CPU is of 0.8.0, with 3.3 spans and requests 2 ms apart. All else in both tables is of 0.6.0, and 0.7.0's plug-ins [took more CPU](checking-0.7.0.md#the-third-pass). [Some settings](../docs/opentelemetry.md#what-costs-more) cost more.

| | Stock SDK and exporter | Plug-in | The plug-in's agent, back to back |
| --- | --- | --- | --- |
| A Python span of ten attributes* | 82 | 2.3 | |
| Flask with `requests` | 904–917 | 190–207 | 10* |
| FastAPI with httpx | 1,366–1,428 | 313–394 | 10–17 |
| A Node span of ten attributes* | 8.5–11.2 | 3.3–3.9 | |
| Express with `http`* | 202 | 140 | 8 |
| The same, with Express's own span* | 276 | 191 | 6 |
| Express with `fetch`* | 252 | 160 | 7 |
| Go, with `Handler` and `Transport`* | | 97–122 | |
| Go, with otelhttp* | 129–160 | 155–196 | |
| Spring Boot under the Java agent | 86–152 | 173–259 | 7 |
| Java, with an SDK built by hand | 22–48 | 72–78 | 6 |

The agent's figure includes its idle cost of 0.3% of a core, so at 250 requests a second it is 17 to 20 µs.

Promise 5 is not shown for any plug-in: every run's 95% interval ended above 3%. These are the runs' median changes in the p99, at half load:

| Handler | Control | Stock SDK | Plug-in |
| --- | --- | --- | --- |
| Flask, 20 ms | +0.8 to +1.2% | +4.6 to +11.1% | +1.4 to +5.5% |
| FastAPI, 20 ms | −2.1 to +1.2% | +9.8 to +11.9% | +0.2 to +2.9% |
| Express, 20 ms, one run | +0.5% | +4.5% | +2.1% |
| Go, 10 ms | −1.6 to +1.6% | | +1.2 to +4.3% |
| Go, 2 ms | −1.8 to +5.1% | +0.7 to +8.2% | +5.0 to +6.9% |
| Spring Boot, 2 ms | −3.1 to +2.8% | +4.2 to +14.2% | +8.1 to +13.2% |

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
