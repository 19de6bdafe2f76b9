# Checkers that can fail

**Problem.** Version 0.3.0 passed every lab scenario and every history profile. It still called traces `complete` that lacked a
visit, and one slow coordinator made it refuse a third of a storm on real machines. The checkers had no slow node, and they had
taken their rules from the manual, so each limit that the manual admitted had become an excuse.

All figures below are single runs of 0.3.0 with seed 1, on one machine of 32 cores that other work kept at a load of 15 to 65.

## Making a node slow on one machine

| option | outcome |
| --- | --- |
| `tc` in network namespaces, and cgroups for CPU and disk | Not built. They need privileges, so the tests could not run them everywhere, and nodes without TLS must share loopback. |
| A relay in front of the slow node only | Not built. It misses the links that the node makes, such as a coordinator's to the store. |
| A relay in front of every listener, which asks the kernel who dialled | Chosen. It also cuts one pair of nodes apart. It has no congestion window, and does not carry HTTP. |
| A seccomp filter that hands `fsync` to a supervisor | Chosen for the disk. It needs no privilege and no second library, and the node keeps its process ID. |

A fixed limit such as 200 Mbit/s means nothing to a small run, and would get milder whenever the product sent fewer bytes. So each
scenario measures the node in 4 s of storm and then allows it a third of that.

**A wrong guess:** that running a node for 10 ms in every 100 is "a tenth of its CPU". A coordinator of a 40-host storm needs less
than that, and 0.3.0 passed with a p99 of 0.84 s. Holding it also to a third of the CPU time that it had used gave 4.2 s.

40 hosts, 1,500 traces a second in the storm, 52,980 traces. With no fault the p99 was 0.68 s.

| scenario | slowness | complete in 10 s | p99, s | also | gate |
| --- | --- | --- | --- | --- | --- |
| `coordinator-slow` | bandwidth | 96.4% | 17.5 | 1,540 late pins; 196 untrue gaps | fails |
| | cpu | 100% | 4.2 | 46 late pins | fails |
| | loss | 100% | 0.9 | | holds |
| `coordinator-slow-at-peak` | bandwidth | 97.0% | 16.3 | 1,085 late pins | fails |
| `coordinator-flapping` | bandwidth | 97.5% | 10.5 | 1,088 late pins | fails |
| `coordinator-recovers` | bandwidth | 100% | 6.5 | 529 late pins | fails |
| `coordinator-slow-and-dead` | bandwidth | 96.2% | 17.0 | 518 errors late | fails |
| `store-slow` | bandwidth | 86.6% | 4.2 | reads 0.81 s; searches 17.6 s | fails |
| | cpu | 100% | 2.3 | | fails |
| | loss | 100% | 0.7 | reads 0.26 s | fails |
| | disk | 100% | 0.5 | | holds |
| `store-slow-at-peak` | bandwidth | 90.8% | 1.5 | reads 0.57 s | fails |
| `store-flapping` | bandwidth | 97.5% | 3.9 | reads 0.75 s | fails |
| `store-recovers` | bandwidth | 100% | 4.9 | | fails |
| `store-slow-and-dead` | bandwidth | 68.0% | 10.0 | 8,502 errors late | fails |
| `host-slow` | bandwidth | 61.4% | 16.5 | 15,169 refused; 11,664 traces of other hosts missed | fails |
| `coordinator-cut-off` (30,000 traces) | | 100% | 1.0 | | holds |

The pattern is that of the real machines: a dead coordinator, a slow disk and a lossy link cost little, and a narrow link costs
most. `host-slow` was the surprise. One host of 40 on a narrow link made the tier refuse 29% of all traces.

**Bursts.** Three times the tier's capacity needs a known capacity. A number of traces for each core would be wrong after every
speed-up, so `burst` holds the store nodes' links to the rate that it has just measured. On 20 hosts 0.3.0 refused 19,310 of
48,038 traces. It passes `storm-twice` at that size, where twice the storm is only 1,500 traces a second: that scenario needs a
fleet that fills the tier.

## The excuses that went

| excuse | what replaced it |
| --- | --- |
| In an untimed run any live host could be called silent. | Nothing. No short scenario needed it, even on the busy machine. |
| A harmed host that nothing named could go unlisted. | It must be listed, with its true cause. |
| Any true reason would do. | A host that was dialled needs the mishap itself as its reason. |
| A host that had once lost data owed nothing for the rest of the run. | It owes what it records from 2 s after its return. |
| Under a fault the ledger could be short of the store. | It must be equal. One killed host left it at 598 of 600. |
| Needless gaps counted only with no fault. | A trace with closed edges on unharmed hosts must be `complete`. |
| The history check owed no late work behind a harmed caller, or after a coordinator's restart. | Whatever a visit's own host kept is owed. |
| Under overload it had no deadline but some pins. | Every pin and every error has one, from the last trigger. |

One rule went the other way. The history check required 0.3.0's waits before a silent host was named, and the design now forbids
waiting for a host that nothing names.

## Whole and complete, by kind of fleet

First revisions in the history check's profiles, on 16 hosts. About 2% of the SDK's requests run on past their first revision.
The second figure is that of the first build with the new proof.

| profile | whole, 0.3.0 and then | `complete`, 0.3.0 and then | whole on unharmed hosts |
| --- | --- | --- | --- |
| `native` | 97.9%, 97.6% | 97.9%, 97.6% | the same |
| `native-dead` | 91.0%, 90.7% | 76.9%, 58.7% | 98.0%, 97.7% |
| `mixed` | 98.0%, 97.7% | 90.3%, 50.6% | the same |
| `mixed-dead` | 89.0%, 88.7% | 71.2%, 46.6% | 98.1%, 97.8% |
| `stock` | 100%, 100% | 0, 0 | the same |
| `stock-dead` | 89.9%, 89.8% | 0, 0 | 100%, 100% |

Listing every host that cannot say "no" costs no spans, and much of the share called `complete`. A third of these requests are
proxied, so they have more open edges than the lab's usual traffic.

## Aimed scenarios

| scenario, on 10 hosts | 0.3.0 |
| --- | --- |
| `mirror-elsewhere`, `retry-on-silent-host` | 300 of 300 falsely `complete`, in each |
| `retry-on-new-host`, with `--leave-on-stop` | 150 of 150 attempts never stored |
| `storm-late-mirrors`, on 500 hosts | 132 of 150 copies never stored |
| `late-redelivery`, `redelivery-after-reboot` | 50 of 50, and 45 of 45, never stored |
| `redelivery-after-eviction` | Lost with 101,000 calls, and stored with 91,000 |
| `message-hosts-lost` | 122 doubts with no cause |
| `ring-full` | 63 `unanswered` that should be `evicted` |
| `outside-calls` | 300 of 300 `partial`, after 6.3 s |
| `host-one-coordinator` | 1,754 of 5,625 traces never got a live host's spans |
| `coordinator-added` | 1,565 of 7,500 neither stored nor refused |
| `host-leaves` | 3,508 of 5,625 needlessly `unverified` |
| `origin-reboots` | 30 stored; the ledger said 0 stored and 30 refused |
| `mirrors-in-overload`, on 60 hosts | Every copy arrived, but stored traces were counted as refused |

Three of them passed at first, which is why each was tried on the release that it is meant to catch. `ring-full` filled the ring
with large spans, which left room for small ones. `storm-late-mirrors` named its callee's service, so only five hosts had to watch.
`coordinator-added` stopped the old coordinators gracefully, and the last one served on until the load was over.
