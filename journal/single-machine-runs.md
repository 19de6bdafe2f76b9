# The single-machine runs of version 0.3.0

These runs are of version 0.3.0 (1e16f32) and the commits that led to it, on [the one machine](fleet-runs.md#hardware). [Performance](../docs/performance.md) has the
current figures. The work behind each is in its own entry: [the request thread](span-cost.md), [application latency](latency-overhead.md),
[the walk](flat-profile.md), [packing](foreseen-heads.md), [the agent](agent-pool.md), [OTLP intake](scanning-otlp.md) and [search](search.md).

## Every scenario

With 100 hosts on 7 to 9 cores (200 for `steady`, `wide` and `giant`, 40 for `storm-unthinned` and `overload-all`, 12 for `walk`), 45 of the 46 scenarios other
than `soak` passed at ae168e3, with the store in memory. `overload-small-tier` stored 86% of its best five seconds, where 90% is required. A storm with every call proxied
costs coordinators 12% more than the plain one, and a timeout incident 11%.

| Scenario, on 8 cores of one machine | Share of its best rate, 100 hosts, three runs | With `--hosts 2000 --rps 9000`, two runs |
| --- | --- | --- |
| `overload` | 95% (84–96) | 68% and 81% |
| `overload-small-tier` | 89% (84–95) | 80% and 88% |

With 2,000 hosts those cores cannot carry the load, which fell up to 10 s behind.

With 2,000 agents on one machine (`--hosts 2000 --coordinators 3 --coordinator-cores 8 --store-cores 3`), `storm` passes at 25,000 traces/s with a p99 of 757 ms, and refuses
3% at 30,000. Its hot, proxied and timeout forms pass at 20,000. The agents take 12 of the cores.

## A long run

`backtrail-lab run soak --hosts 200 -- --tls` stored 396,000 of 396,000 traces complete in 30 minutes on one machine, with a p99 of 370 ms. The peak memory of the last ten minutes
was above that of the ten before by 1% for agents, 2% for coordinators and 8% for store nodes, whose [caches](../docs/store.md) have bounds. The largest coordinator took 163 MiB and the largest store node 382 MiB.

## Packing and the walk

`backtrail-lab run walk --hosts 12 --seconds 5`, five runs on one machine with Zen 3 cores. The profiles are one run each, in percent of a coordinator's samples.

| | Deciding | Reading pieces | Kernel | Splitting spans | Allocator | Compressor | Copies | Serialising and runtime |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `walk` | 32 | 19 | 12 | 11 | 9 | 7 | 5 | 5 |
| `storm --hosts 200` | 15 | 17 | 24 | 16 | 8 | 12 | 4 | 3 |

With 600 links and TLS the kernel takes 30%.

`cargo bench -p backtrail-pack --bench pack`, cut to 4,000 traces of 20 kB. Each cell is 0.2.0 → 0.3.0. Bytes include the index.

| The cluster's traces/s | Compressor | Traces a pack | µs to pack a trace | Bytes a trace | µs to read one |
| --- | --- | --- | --- | --- | --- |
| Under 3,000 | zstd 5 (was 1) | 4 | 53 → 71 | 6,240 → 5,720 | 69 → 71 |
| Under 20,000 | zstd 1 | 100 | 41 → 32 | 5,610 → 5,290 | 222 → 252 |
| More | LZ4 | 100 | 32 → 27 | 6,350 → 5,620 | 159 → 217 |

Large traces move a cluster down a row sooner, at 75 and 500 MB/s, and a coordinator that is short of CPU uses LZ4 at any rate. The lab's text has few words; spans with a larger vocabulary gain about 3% in bytes.

## The request thread

`cargo bench -p backtrail-sdk --bench record -- --bursts 100`, one machine with Zen 3 cores, seven runs, in ns. Attribute values differ on every span.
*Best* is the quickest round of any run, when the host's other tenants left the core alone.

| | 1 thread | Best | 8 threads |
| --- | --- | --- | --- |
| Span | 108 (77–115) | 76 | 119 (113–125) |
| fastrace | 795 (556–1,060) | 342 | |
| fastrace, `'static` values only | 280 (260–395) | 98 | |
| OpenTelemetry SDK | 514 (314–532) | 313 | |
| A `tracing` span with the layer | 314 (313–564) | 312 | |
| Visit of 3.33 spans, with trails | 337 (334–338) | 332 | 501 (466–527) |
| fastrace | 4,567 (2,111–5,832) | 1,978 | |
| OpenTelemetry SDK | 3,029 (2,922–4,980) | 2,916 | |
| Request through both tower layers | 2,147 (1,224–2,649) | 1,212 | |
| The same with no layer | 526 (512–877) | 509 | 844 (738–882) |

The last row shares nothing between threads, so its rise from its best shows what the machine itself adds on 8. The clock is 15% of a visit, and
attributes about a quarter.

On a busy machine with Zen 5 cores, in three runs:

| | 1 thread | 8 threads | Slowest 0.1%, 1 thread |
| --- | --- | --- | --- |
| Span | 71 (63–76) | 62 (58–68) | 450 |
| fastrace | 676 (280–917) | 515 (496–577) | 31,000 |
| fastrace, `'static` values only | 234 (76–240) | 209 (103–214) | 1,400 |
| OpenTelemetry SDK | 268 (264–317) | 1,427 (947–1,464) | 400 |
| Visit | 235 (232–236) | 245 (237–247) | 950 |
| Request through both tower layers | 914 (860–1,333) | 935 (899–970) | 2,200 |

In five earlier runs there, Hindsight's client took 521 (408–560) for a visit, beside 328 (237–393) (`--hindsight`). It is given encoded bytes and reads no clock.

## Application latency

`cargo bench -p backtrail-sdk --bench overhead`, one machine: chains of three HTTP services at 55% CPU, with agents on the same four cores a host,
open loop. The change is in the median round's p99, with its 95% interval. The pooled p99 is decided by stalls of the machine.

| | Untraced p99 | Traced | Untraced again | CPU added to a visit |
| --- | --- | --- | --- | --- |
| Quiet, 80 rounds | 10.7 ms | +0.7% (−1.1 to +2.6) | +0.3% | 15 µs on 610 |
| Storm, 80 rounds | 10.6 ms | +1.3% (0.0 to +2.2) | −0.1% | 18 µs on 607 |
| Agent stopped, 40 rounds | 10.8 ms | +2.1% (−0.4 to +4.0) | +1.1% | 12 µs on 617 |
| Quiet, one core a host | 12.4 ms | +4.9% (+3.8 to +5.7) | +0.6% | 19 µs on 559 |
| Handlers that do nothing | 0.7 ms | +27% (+21 to +31) | −0.5% | 12 µs on 88 |

Latency rises by up to the share of CPU that is added, so 3% takes about 0.6 ms of work a visit. Empty handlers also wait behind the agent's drains. The last two rows
were measured with drains at least 5 ms apart, where the agent now leaves 15.

The plug-ins added 8–11% to the CPU of a Flask request and 11% to Node's, over the stock SDK (`cargo bench -p backtrail --bench plugins`).

## The agent

`cargo bench -p backtrail-agent --bench cost -- --warm-up 2400000`, with the default pool evicting. Three runs on one machine. For the last two rows, other work gave it five
runnable threads for each core. Memory is the pool, a whole ring and the peak heap.

| Load | CPU, % of a core | Memory, MiB | History |
| --- | --- | --- | --- |
| 9,000 visits/s (`--seconds 66`) | 4.22 (3.88–4.69) | 478 | 66 s |
| Ten times that (`--rate 90000 --seconds 15`) | 28.9 (27.8–36.1) | 479 | 6.8 s |
| A storm (`--seconds 66 --flag-every 20 --flag-after-ms 1000 --called 75000`) | 7.59 (7.16–8.49) | 501 (500–505) | over 66 s |

Side by side on a heavily loaded machine, version 0.1.0 took 4.4% and Hindsight's agent 19.1% (13.7–22.4).

OTLP intake is from `cargo bench -p backtrail --bench otlp -- --transports grpc,http --rounds 3 --peer …`, three runs on one machine. Single rounds fell to 759,000.
Rotel is its makers' Python package 0.0.1a15, in the same runs. Over gRPC, compressing into the pool is 26% of the time, the kernel 19%, copies 10% and scanning 7%.

With one host slow throughout, the slow trigger flagged every request above the true p99, and 1.10–1.17% of all, in each of nine cases
(`cargo test -p backtrail-rules --test thresholds -- --nocapture`).

## Reading

`cargo bench -p backtrail-api --bench query -- --rounds 50`, one machine: 2 million traces, with 16,500 more stored each second. Three runs.

| Request | p99, ms |
| --- | --- |
| Read by ID | 13 (12–22) |
| Newest; by service, class and duration; by host | 28 (27–30); 37 (36–37); 55 (54–63) |
| Kinds of failure | 53 (51–54) |
| An attribute that one trace has; that none has | 546 (263–561); 321 (262–419) |
| A million spans as JSON; as protobuf, in all | 3,450 (3,010–3,480); 1,640 (1,630–1,890) |

A run needs 46 GB of disk. In one run of an earlier build, a search missed a shard or its 3 s limit, for a reason that is not known.

Indexing costs a trace 4.5 µs on the store nodes, up to 10 µs on its coordinator, and 836 bytes.
