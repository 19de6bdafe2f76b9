# The fleet runs of version 0.3.0

These runs are of version 0.3.0 (1e16f32) and the commits that led to it. [Performance](../docs/performance.md) has the current figures, and
[single-machine runs](single-machine-runs.md) the other benchmarks of that version.

**What they taught.** No full-size run passed the lab, and the tier's total capacity was seldom the reason.

| finding | what followed |
| --- | --- |
| Most misses came from one machine with a slow path, which kept its full share of the work. | [Weights for coordinators](weighing-coordinators.md), and [takeover and free placement](a-slow-store-node.md) for store nodes |
| Traces were refused, errors among them, while their hosts could have kept them pinned. | [Delay before refusing](delay-before-refusing.md) |
| Traces were stored whose triggers the ledger counted as refused. | [An exact ledger](an-exact-ledger.md) |
| The same work took 1.6 times the CPU on one set of machines as on another. | A cost is compared only with the older build's on the same machines. |
| The scaling runs of coordinators refused nothing, so they found no limit. | They are lower bounds, and no share of linear follows from them. |

## Hardware

A figure is a median with its range, or one run where no range is given. Every run checked its answers.

| Hardware | What it is |
| --- | --- |
| *One machine* | A virtual machine with 32 AMD EPYC threads and one disk. Its host has other tenants, and runs fall into two groups about 1.6 times apart. |
| *The fleet* | About 80 virtual machines of 8 AMD EPYC threads (4 for store nodes), with mutual TLS: 60 for hosts, up to 8 coordinators, 12 store nodes and a checker. Their network is tunnelled in user space, which takes another core or two of a busy machine; the figures leave that out. Some paths carry only 50 MB/s. The same work took 1.6 times the CPU on a *slow* set of machines as on a *quick* one. |

Peers' figures marked † were measured elsewhere, on a similar machine.

## Against the targets

| What | Measured | Peer | Required | Met |
| --- | --- | --- | --- | --- |
| [Storm](#the-storm): complete within 10 s | All 4,500,000 at full size, and all 2,250,000 thinned; none refused | Hindsight† reached all hosts for 66% | 100% | yes, unless a machine's network is slow |
| Storm: p99 wait, from the request's end | 1.7 s at full size; 1.3 s thinned | | 2 s | the same |
| Slowest pin with hosts and a coordinator [killed](#full-size-with-four-faults) | Under 1.7 s in two runs; over 2.5 s on a tier that was too small | | 2 s | in two runs of three |
| Cores for coordinators and stores in the storm | 20.2 on slow machines; 13.7 on quick ones, with 0.02% late | | 16 | not with every trace in time |
| [Walk](single-machine-runs.md#packing-and-the-walk), traces/s a coordinator core | 26,500 (24,800–27,800), with 12 small spans stored | Hindsight† 15,000, storing nothing | 30,000 | no, by 12% |
| [One visit](single-machine-runs.md#the-request-thread) | Zen 5: 235 ns, and 245 on 8 threads. Zen 3: 337 and 501 | Hindsight took 1.6 times as long | 300 ns, flat | on Zen 5 |
| One span | Zen 5: 71 ns. Zen 3: 108 | fastrace 676 and 795 ns; copying nothing, 234 and 280, and at best 71 and 98 | a third of the best | no |
| [Agent](single-machine-runs.md#the-agent) CPU at 9,000 visits/s | 4.22% (3.88–4.69) | Hindsight† 9.6% | 4.5% | in two runs of three |
| Host memory for 60 s at that rate | 478 MiB for 66 s; 501 in a storm | Hindsight 1,284 MiB for 46 s | 512 MiB | yes |
| [Application p99](single-machine-runs.md#application-latency) | +0.7% quiet, +1.3% in a storm | | 3% | yes, with four cores a host |
| [OTLP intake](single-machine-runs.md#the-agent), spans/s a core | gRPC 893,000 (858,000–1,096,000); HTTP 1,158,000 (869,000–1,195,000) | Rotel 247,000 and 294,000, discarding them | 850,000 | yes |
| Bytes between nodes at 0.1% and 1.1% | 57 and 492 MB/s | | 60 and 600 MB/s | yes |
| [A 2,000-host request; a million spans](#wide-and-giant-requests) | 0.6 s; 4.4 s. In the full storm up to 1.8 s; 2.4 to 18 s | | 2 s; 10 s | not always in a storm |
| [Read; search of 2 million traces](single-machine-runs.md#reading), p99 | 13 ms; 546 ms for the slowest kind | | 50 ms; 1 s | yes |

## The storm

On the fleet, with default settings, and once the nodes had touched their warm memory. Calls between machines were batched for 9 ms. Every trace's verdict was polled,
and 2 to 4% were compared span by span.

### Thinned

Unflagged requests were thinned to 1%, so pools did not evict. Each run has 2,394,000 traces, with 30 s at 75,000 a second. Waits and cores are the storm's.

```sh
backtrail-lab machine … --hosts 2000 --coordinators 5 --stores 12 --phases 8,8,30 --unflagged 0.01 \
  --giant-spans 0 --pool-size 432MiB --check-seconds 6
```

| Coordinators, store nodes | Machines | Commit | Refused, late | Wait p50, p99, ms | Coordinator and store cores |
| --- | --- | --- | --- | --- | --- |
| 5, 12 | slow | f3ed6db | 0, 0 | 558, 1,601 | 14.3 + 5.9 |
| 8, 12 | another set | bf78801 | 0, 0 | 573, 1,631 | 19.9 + 6.7 |
| 8, 12 | two coordinators on slow paths | c3de0f8 | 0, 3 | p99 4,000 | |
| 4, 6 | quick | 5a8efcd | 0, 552 | 966, 6,228 | 10.1 + 3.6 |

- **The cores.** Each coordinator spends about half a core on 2,000 links at 0.1%, and more in a storm, so use few. [The walk](single-machine-runs.md#packing-and-the-walk) has the profile.
- **The wait** is a queue for the network. In the last row every late trace belonged to one store node, which led two shards and could not send their 180 MB/s.

### Full size

`--coordinators 6 --phases 35,35,60 --pool-size 432MiB` with nothing thinned, on slow machines at f3ed6db: 2,000 hosts and 1,499,700 requests/s, which is 30 GB/s of spans and 1.6 GB/s of
trails. Every pool evicted, and the median held 64 s. Unflagged requests stayed within a machine. Measured from outside, the median machine was 80% busy and the busiest 92%.

| Flagged | Traces | Complete in 10 s | Wait p50, p99, slowest, ms | Agent, coordinator, store cores | Between nodes, MB/s |
| --- | --- | --- | --- | --- | --- |
| 0.1% | 52,500 | all | 403; 1,000; 3,574 | 167, 3.3, 1.5 | 57 |
| 1.1% | 577,500 | all | 425; 1,338; 5,790 | 164, 6.8, 2.9 | 492 |
| 5% | 4,500,000 | all | 626; 2,052; 7,616 | 128, 16.0, 6.6 | 2,303 |

The storm's p99 from the request's end was 1,655 ms. No trace was refused, and the slowest of 16,631 pins took under 1.5 s. Reads had a p99 of 46 ms and searches of 631 ms. Agents held 825 GiB at
most, coordinators 12 GiB and store nodes 12 GiB. The lab failed the run: [one giant](#wide-and-giant-requests) was late, and its checker ran out of time to compare the giants on every store node.

### Full size with four faults

Within 11 s of the storm a machine of hosts (1.7% of the fleet) lost power, a coordinator lost power, another machine of hosts was cut off for 20 s, and a store node was
destroyed. The services kept calling the dead hosts, and a trace through one cannot be complete.

The lab passed none of these three runs. No trace was falsely complete, changed, or lost once acknowledged.

| | 8 coordinators, quick, 5a8efcd | 6, slow, f3ed6db | 6, slow, one on a slow path, ae168e3 |
| --- | --- | --- | --- |
| The faults began, into the storm | 21 s | 36 s | 22 s |
| Complete in 10 s, of 5.0 million; on unharmed hosts | 84.8%; 98.7% | 91.1%; 98.8% | 73.5%; 84.9% |
| Errors; slow requests | 84.8%; 84.8% | 91.4%; 90.8% | 83.4%; 63.6% |
| Under 40 spans; under 200; under 10,000 | 87%; 79%; 55% | 93%; 88%; 74% | 75%; 70%; 53% |
| Refused; errors among them | 5,379; 206 | 22,286; 0 | 727,252; 40,398 |
| Not readable in 10 s, though the trigger's host was well | 1,302 | 44 | 11,775 |
| Storm wait p50, p99 | 0.5, 7.9 s | 0.7, 6.0 s | 0.8, 9.7 s |
| Slowest pin | under 1.4 s | under 1.7 s | 5 of 10,111 took over 2 s |
| Coordinator and store cores | 11.8 + 5.9 | 16.1 + 6.9 | 14.8 + 7.7 |

- In the first, two sampled traces never got a visit from a host that came back. f6b4ef8 cures that.
- Most of the second's 44 were sealed by 8.4 s, and their poll hung on the destroyed store node for 2 s. A reader that asks only that node waits as long.
- In the third, one coordinator could store only 4,500 traces/s, and the tier was shedding before the faults. The lab called one `evicted` gap untrue, since it does not expect eviction here.
  That trigger was held up for about 26 s, and the busiest hosts held 25 s.

With 200 hosts on 20 machines, three coordinators, three store nodes and a thinned storm of 7,500 traces/s, the lab passed both of these runs (ae168e3):

| Faults | Result, for 346,500 traces |
| --- | --- |
| Power is lost on 5% of the hosts, a coordinator and a store node, and another 5% of the hosts are cut off for 20 s | None refused, and pins took under 0.9 s. 53% were complete in 10 s, and 97% of those on unharmed hosts. |
| Power is lost on all three store nodes, for 1.5 s | All complete in 10 s, with a p99 of 4.0 s. |

### Other storms and overload

On the fleet with 2,000 hosts, thinned, with `--scenario NAME`; one run each.

| Scenario | Coordinators | Commit | Result |
| --- | --- | --- | --- |
| `storm-hot`, `storm-timeouts`, `storm-proxied` | 8 | 4a44364 | Passed, with all 2,250,000 complete. The p99 was 2.7, 2.2 and 3.1 s, on 25.3, 25.2 and 26.0 cores. |
| `store-outage` | 8 | after 5075602 | Passed. No coordinator had over 3.9 GiB. |
| `overload-all`: 1.5 million flagged a second | 8, quick | 5a8efcd | Passed. It stored 215,400 traces/s, 95% of its best, and refused no error. |
| `overload`: 150,000 a second | 5, slow | ae168e3 | It stored 74,600 traces/s, 90% of its best, and refused no error. Pins took under 1.4 s. |
| `overload-small-tier` | 2, slow | ae168e3 | It stored 38,000 traces/s, 93% of its best. No pin was seen late, and the rare error was spared. One slow shard made 800 traces late. |

The lab failed the last two, since 17 and 333 traces were stored although the ledger counted their triggers as refused.

### Scaling

Coordinators: `--scenario overload --hosts 500` at 5a8efcd on quick machines, with 25,000 traces/s offered for each; one run each. None was refused, so these are lower bounds, and the shares compare loads that were carried, not limits.

| Coordinators, store nodes | 1, 3 | 2, 3 | 4, 6 | 8, 12 |
| --- | --- | --- | --- | --- |
| Stored, traces/s | 25,000 | 48,900 | 99,100 | 187,900 |
| Share of linear | | 98% | 99% | 94% |
| Wait p99, whole run | 0.7 s | 1.7 s | 1.2 s | 6.7 s |

Store nodes: `cargo bench -p backtrail-store --bench ingest -- --connect … --flat-out --clients 1 --seconds 10`, from four clients for each three nodes. Every machine had 4 threads; three runs.

| Store nodes | 3 | 6 | 12 |
| --- | --- | --- | --- |
| Traces/s | 85,100 (84,800–92,500) | 180,400 (178,600–186,500) | 289,600 (284,300–304,800) |
| Share of linear | | 106% | 85% |

### Wide and giant requests

| Request | 2,000 agents on one machine | The fleet, beside 16,500 traces/s | In the full-size storms |
| --- | --- | --- | --- |
| On all 2,000 hosts; two dozen at once | 0.4 s; 0.7 s | 0.6 s; 1.1 s | 0.6, 1.1, 1.3 and 1.8 s |
| A million spans on 200 hosts | 1.3 s | 4.4 s | 4.9, 5.7, 6.9 and 17.1 s |
| A million spans on one host | 1.6 s | 3.6 s | 2.4, 7.5, 8.9 and 17.9 s |
| Ordinary traces' p99, alone and beside the giants | 686 and 710 ms | 893 and 924 ms | |

A giant is 510 MB, and passes through one coordinator to one shard. The 17.1 s was on a coordinator with a slow path to the store, and ran into the faults. The cause of the 17.9 s is not known.
Reading one from the fleet as protobuf took 3.4 to 10.8 s.

## The sizing that we drew from them

For machines like the fleet's, 2,000 hosts and traces of 40 spans. It is worked out from the runs above, with room for a fault.

| Traces/s to keep whole | Coordinators, 8 cores and 8 GiB | Store nodes, 4 cores and 4 GiB | Disk for each hour, all replicas |
| --- | --- | --- | --- |
| 1,500 | 2 | 3 | 100 GB |
| 16,500 | 3 | 4 | 1.1 TB |
| 75,000 | 8 | 12 | 5.5 TB |

Allow a coordinator for each 12,000 traces/s and one more. Five good machines carry the storm, but six did not once one was slow and another died. A store node should write no more than a third of what its disk can sync, at
7 kB a trace a replica. A minute of history takes
45 MiB of pool for each 1,000 visits/s.

## Version 0.4.0 at a quarter of the size

The *full* size is 2,000 hosts and 75,000 traces/s. The *quarter* size is 500 hosts and 18,750 traces/s, on 20 machines:

| Machines | Cores each | Run |
| --- | --- | --- |
| 1 | 4 | The checker |
| 6 | 4 | Store nodes |
| 3 | 8 | Coordinators |
| 10 | 8 | 50 hosts each |

```sh
backtrail-lab machine … --stores 6 --coordinators 3 --hosts 500 --phases 4,4,30 --unflagged 0.01 --giant-spans 0
```

`--unflagged 0.01` *thins* the unflagged requests to 1%, so pools do not evict. Faults are injected from outside the lab, about 6 s into the storm.

Each case ran three times, on three sets of machines (commit 797c082, where a trace with only direct calls had no roll call, and none waited for a new stock SDK). The machines were shared, and some lost half their CPU time to other work.
No run refused a trace or gave a wrong answer, and the slowest pin that was probed took about 1 s. With `--check-seconds 4`, the spans of a few percent of the traces were compared.

| Case | p99 wait in each run, s | Gate held | |
| --- | --- | --- | --- |
| Healthy | 0.83, 0.84, 0.84 | 3 of 3 | Version 0.3.0 on the same machines: 0.75, 0.82, 0.93 |
| Two requests of a million spans | 0.80, 0.88, 1.04 | **2 of 3** | The slower giant took 2.1 to 2.8 s. In one run a machine started 2 s after the load, and 25 traces had calls to it. |
| A coordinator cut off | 0.99, 1.03, 1.05 | 3 of 3 | |
| A coordinator held to 200 Mbit/s | 1.11, 1.12, 1.14 | 3 of 3 | |
| A store node held to 200 Mbit/s | 0.81, 0.82, 0.84 | 3 of 3 | Reads: a p99 of 98 to 124 ms |
| A store node's disk held to 20 MiB/s | 0.76, 0.88, 0.88 | 3 of 3 | Reads: 41 to 79 ms |
| A store node loses 5% of what it sends, and delays it 50 ms | 0.83, 0.83, 0.89 | 3 of 3 | Reads: 166 to 197 ms, against a gate of 200 |
| A slow coordinator, and a store node cut off | 1.15, 1.22, 1.31 | 3 of 3 | |
| 2% of the hosts cut off for 20 s; a coordinator and a store node lost | 1.04, 1.09, 1.15 on unharmed hosts | 3 of 3 | Of those traces all were whole, and 86% `complete`. The others were readable in 8.5 s. |
| Twice the storm for 15 s, unthinned | 1.07, 1.10, 4.09 | 3 of 3 | With 20 machines for the hosts, since ten cannot play that load |

Apart from the traces that the table names, every one was complete in 10 s. The healthy storm cost more CPU in 0.4.0 than in 0.3.0. These are the means of the first row's runs:

| | Measured | Ratio to 0.3.0 |
| --- | --- | --- |
| Agents | 9.1 cores | 1.19 |
| Coordinators | 4.2 cores | 1.15 |
| Store nodes | 2.3 cores | 1.10 |
| Between nodes | 27 kB a trace | 0.96 |
