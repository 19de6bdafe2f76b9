# The new coordinator against 0.5.0, on one machine

Version 0.5.0 left over half of a storm of 25,000 traces/s without `complete` after 10 s. These runs ask whether the new coordinator mends that, and at what cost.
**It mends that in every run, but misses its targets for the CPU of collection and of all nodes by far.**

## Method

`backtrail-lab run storm --seconds 25 --coordinators 3 --stores 6 --check-seconds 5`, with release builds, default settings, fresh seeds, no TLS and no warm-up.
Each series alternated 0.5.0 (64d19c02) with a later commit, on a fresh virtual machine of 32 cores that ran nothing else. A cell lists its three runs in order.

## First series: commit 16737208

| 200 hosts, 25,000 traces/s | 0.5.0 | 16737208 |
| --- | --- | --- |
| `complete` in 10 s, % | 51.6, 45.0, 45.9 | 100, 100, 100 |
| Cores: coordinators | 7.23, 6.95, 7.23 | 6.94, 6.95, 6.99 |
| Cores: store nodes | 4.89, 4.65, 3.83 | 2.62, 2.29, 2.27 |
| Cores: agents | 10.5, 9.9, 8.2 | 7.4, 7.1, 7.05 |

Commit 16737208 had no violation, a p99 of 6.06 s and 601 MB/s between nodes. Its collection took 0.80 of the cores of 0.5.0.

## Second series: commit d0d1fd64

Other tenants disturbed the first round. Over a commit's two storms, the machine's CPUs waited for their host's for 447, 1 and 5 s under 0.5.0, and for 59, 9 and 2 s under d0d1fd64.
So the lab could not play the whole rate in the first runs of 0.5.0. They are kept here, and in the medians.

| 200 hosts, 25,000 traces/s | 0.5.0 | d0d1fd64 |
| --- | --- | --- |
| Seed | 1910201324, 403550190, 1320763472 | 1369674660, 2370733031, 2992757636 |
| Played a second | 20,597; 24,660; 24,989 | 24,998; 24,992; 24,996 |
| `complete` in 10 s, % | 31.9, 42.4, 42.1 | 100, 100, 100 |
| p99 to stored, s | 32.10, 11.97, 8.27 | 6.30, 6.65, 6.66 |
| Slowest pin, at most, ms | 3,406; 1,688; 801 | 376, 462, 371 |
| Cores: coordinators | 5.85, 7.07, 7.20 | 5.52, 6.16, 6.04 |
| Cores: store nodes | 4.23, 4.55, 3.70 | 2.32, 2.31, 2.26 |
| Cores: agents | 10.53, 9.37, 6.86 | 6.33, 6.77, 6.69 |
| The coordinators' peak memory, GB | 4.72, 4.99, 4.51 | 3.18, 3.10, 3.21 |
| Between nodes, MB/s | 457, 738, 662 | 570, 571, 572 |
| Read back, % | 2.3, 7.4, 7.6 | 7.2, 11.5, 12.0 |
| Violations of promise 1 (untrue gaps) | 3,940; 28,824; 27,628 | None |
| Of promise 2 (late pins) | 945, 0, 0 | None |
| Of the scenario | 429,373; 383,332; 380,969 | None |

| 2,000 hosts, 7,500 traces/s | 0.5.0 | d0d1fd64 |
| --- | --- | --- |
| Seed | 2026436821, 3081620101, 3883268512 | 4051158487, 3585291344, 3644340153 |
| Played a second | 5,479; 7,499; 7,487 | 7,493; 7,461; 7,478 |
| `complete` in 10 s, % | 89.5, 94.7, 94.7 | 100, 100, 100 |
| p99 to stored, s | 8.58, 6.23, 6.25 | 6.18, 6.16, 6.12 |
| Slowest pin, at most, ms | 2,014; 422; 410 | 601, 601, 402 |
| Cores: coordinators | 3.95, 3.57, 3.92 | 3.95, 4.04, 4.00 |
| Cores: store nodes | 2.31, 1.60, 1.73 | 1.60, 1.59, 1.57 |
| Cores: agents | 13.37, 9.97, 10.80 | 10.31, 10.20, 10.10 |
| The coordinators' peak memory, GB | 3.72, 3.27, 3.27 | 3.26, 3.25, 3.26 |
| Between nodes, MB/s | 417, 356, 354 | 275, 274, 275 |
| Read back, % | 22.6, 35.1, 31.9 | 34.4, 35.0, 36.6 |
| Violations of promise 1 (untrue gaps) | 5,462; 6,295; 6,331 | None |
| Of the scenario | 20,492; 9,865; 10,021 | None |

No run refused a trace or had any other violation.

## Against the targets

The ratios are of the second series' medians.

| What | Target | Measured | |
| --- | --- | --- | --- |
| `complete` in 10 s, at both sizes | 100% | 100% | Met |
| Cores for collection, at 200 hosts | 0.45 of 0.5.0's | 0.76 | **Missed** |
| Cores of all nodes, at 2,000 hosts | 0.65 | 0.96 | **Missed.** The 15.7 to 15.9 cores lie inside the range of 0.5.0, 15.1 to 19.6, so no gain is shown. |
| The agents' CPU | 0.7 | 0.71 at 200 hosts, 0.94 at 2,000 | **Missed.** At 200 hosts the best run of 0.5.0 was nearly as cheap. |
| The store's CPU, with the term index | 0.65 | 0.55 at 200 hosts, 0.92 at 2,000 | **Not shown**, since these runs end before that index is built |
| Bytes between nodes for a trace, at 2,000 hosts | 38 kB | 36.7 to 36.8 kB, against 47 in the undisturbed runs of 0.5.0 | Met as a mean over the load |

The coordinators are what keeps collection from its target. They take 6.0 cores, where the target leaves 4.9 for them and the store together. At 2,000 hosts they are no cheaper than before. These runs took no profile.

## What these runs do not show

- Cores and bytes are means over the 25 s of load, and nothing is stored in its first 5.4 s. A long storm costs more of both for each trace, and may pass 38 kB.
- At 200 hosts 0.5.0 was failing, so its cores are not those of the same work.
- The coordinators' ratio fell from 0.96 to 0.85 between the series, and the p99 rose from 6.06 s to 6.3–6.7, against a gate of 6.9.
  Waking fewer workers (b1f99568) may explain both. But 55 commits and a change of machine lie between them, and no change was timed by itself.

## Higher rates, which all failed

Commit 84e3c858 alone, on the same kind of machine, with six store nodes and `--check-seconds 5`. Each cell has three runs in order. Other tenants disturbed the first.

| | 50,000/s, 200 hosts, three coordinators | 10,000/s, 100 hosts, one coordinator on one core | 36,000/s, the same on four cores |
| --- | --- | --- | --- |
| Played a second | 25,159; 47,278; 42,591 | 9,999 | 35,857; 35,993; 35,983 |
| `complete` in 10 s, % | 32.6; 52.0; 67.3 | 65.7; 83.0; 74.4 | 9.9; 18.7; 19.0 |
| Stored a second, at best | 17,285; 46,313; 45,266 | 10,071; 10,457; 9,979 | 13,513; 20,746; 23,923 |
| Coordinators' cores | 4.2; 8.5; 8.8 | 1.0 | 2.7 |
| Late pins | 963; 0; 0 | 0 | 2,763; 1,681; 2,243 |
| Untrue gaps | 118; 2,426; 2,582 | 0 | 0 |

At 50,000/s the refusals that the lab printed were for `pin_space`, and the untrue gaps of the later runs were for a first export. The coordinator on four cores refused traces with a third of its CPU idle, and we have not looked for the cause.

The same three rounds played these too:

| Scenario | Result |
| --- | --- |
| `storm-drafts` at 25,000/s | Shown after a p99 of 4,142, 533 and 619 ms. The first run failed. |
| `fleet-resets` on ten cores | Passed, with 99.41 to 99.44% whole in 10 s. |
| `fleet-dead-host` on ten cores | Passed, with 99.2% `remote`. |

## After the work on cost

Commit 5d823352 against 64d19c02, alternately on a machine of 32 cores that ran nothing else, with the same command. Cores are those of coordinators, store nodes and agents.

| Hosts, traces/s | Run | 0.5.0: `complete` in 10 s; cores | 5d823352 |
| --- | --- | --- | --- |
| 200, 25,000 | 1 | 34.6%; 6.74, 4.23, 11.81 | 100%; 5.85, 2.05, 7.65 |
| | 2 | 49.8%; 7.32, 3.99, 7.39 | 100%; 4.91, 1.53, 6.49 |
| | 3 | 46.0%; 6.72, 4.15, 10.06 | 100%; 5.80, 1.90, 7.47 |
| 2,000, 7,500 | 1 | 87.0%; 4.70, 2.84, 16.38 | 100%; 3.70, 1.27, 10.12 |
| | 2 | 95.5%; 3.88, 1.66, 10.77 | 100%; 3.89, 1.41, 10.68 |
| | 3 | 95.0%; 3.82, 1.66, 10.52 | **11%**; 2.19, 1.30, 10.92 |

Collection at 200 hosts takes 0.70 times what it did, against a target of 0.45. All nodes at 2,000 hosts take 0.93 to 0.98 times, against 0.65. We had expected far more: on the crowded machine the parts' own benchmarks had added up to about 145 µs a trace, and here a trace takes 196 to 234.
The agents' 0.7 at 400 hosts did not show at 2,000 either.

The new code's second run at 2,000 hosts failed on 63 untrue gaps. In its third, the machine's CPUs waited 1,587 s for their host, and the player fell 10 s behind. That run refused 74,595 traces, and had late pins, 58 traces "neither stored nor refused" and
13 with "spans of a live host never stored". The checker gave it 30 s to settle, so those may only have been late, but no log was kept to show it. The player of 0.5.0's first run there fell 10 s behind too.

## Higher rates again

Commit bbd537dc alone, with the earlier commands. Each cell has three runs in order, and every run failed.

| | 50,000/s | 90,000/s | 10,000/s on one core | `fleet-overload` on ten cores |
| --- | --- | --- | --- | --- |
| Played a second | 43,002; 44,172; 40,786 | 64,498; 63,829; 68,809 | 10,000 | All, up to 9.6 s late |
| Whole in 10 s, % | 7.0; 54.7; 54.8 | 0.05; 0.03; 0.001 | 86.6; 86.0; 85.0 | 19.8; 25.8; 26.3 |
| Errors whole in 10 s, % | 10.5; 59.7; 55.4 | 0.09; 0.06; 0.001 | 100 | 38.8; 44.9; 41.6 |
| Late pins | 26; 0; 42 | 0; 64; 4 | 0 | 157; 166; 95 |

`fleet-churn` passed both of its two runs there, with 96.7 and 97.0% `complete`.

## The release

Commit 0c94284a against 64d19c02, alternately. [The manual](../docs/performance.md#the-storm-on-one-machine) has the ranges. Collection at 200 hosts took 0.44, 0.48 and 0.47 times as much, against a target of 0.45.
All nodes at 2,000 hosts took 0.92 times, against 0.65. At 50,000/s, 79, 85 and 56% were `complete` in 10 s. The baseline was not run.
