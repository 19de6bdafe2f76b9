# Promise 5 in five languages

## The problem

Most figures for the plug-ins were of 0.6.0, and two releases of fixes had not been timed. Only Go had a handler that waits. Python and Node had no control of known cost.

## The method

`plugins/cases/rig.py` now gives all five languages the same request, and can run another checkout's plug-ins beside this one's. `bench.py` measures the p99 and `cost.py` the CPU. [The manual](../docs/performance.md#application-latency) has the method and the p99s.

Everything here ran on four cores of a machine whose other 28 had a load of 35 to 100. Three benchmarks ran at a time, and their clients shared one core. An untraced Flask request took 3 ms when its caches were cold, and tracing's costs are 2 to 5 times those of [an idle machine](earlier-figures.md#the-plug-ins). So trust the ratios.
The agent was that of f6b8e1ed. The Rust p99s but that with a wait of 98 ms had a service without link-time optimisation. So had the native modules in the Python rows below, Express's first run and the loops of spans.

| Choice | Why |
| --- | --- |
| A handler spins on the clock, and does not count a pause of over 10 µs | A fixed number of steps took up to 5% more or less time from one 200 ms to the next. A plain deadline would absorb tracing's threads. |
| Only a traced variant has an agent on its core | The old benchmark kept every variant's agent there, so the agent's idle cost cancelled. That cost was 0.4 to 0.8% of a core, and alone should add 2 to 3% to the p99 of any handler that only computes on one core. |
| The untraced Go service has no overlay | The overlay's cost counts as tracing's. |
| The known cost is what should add 3% to the p99 | A share of the CPU cannot be seen behind a long wait. The formula is linear, so it overshoots there. |
| The client sleeps in `select` | Three benchmarks can share its core. |
| `sniffio` is installed | Without it, httpcore fails to import it several times in each call. That search grows with the path, which `opentelemetry-instrument` and `PYTHONPATH` both lengthen. It added 1,700 bytecodes to one variant and not to another. |

## What had grown

These are µs that tracing adds to a request with cold caches, by `cost.py`, in one process for each build. The intervals leave out how two processes differ, which was up to 35 µs in Java, and about 300 in Node.

| | Untraced | 0.6.0 | 0.8.0 | Before this work | After | Stock SDK |
| --- | --- | --- | --- | --- | --- | --- |
| Rust | 176 | 38 ± 3 | 38 ± 3 | 39 ± 3 | The same code | |
| Go | 302 | 170 ± 7 | 118 ± 6 | | 128 ± 6 | 203 ± 23 |
| Spring Boot, first run | 1,172 | 287 ± 23 | 436 ± 24 | 481 ± 30 | | |
| Spring Boot, second run | 830 | 379 ± 17 | | 507 ± 24 | 449 ± 15 | |
| Flask | 3,084 | 964 ± 45 | 1,142 ± 48 | 1,223 ± 49 | 1,155 ± 52 | 2,091 ± 155 |
| FastAPI | 3,253 | 945 ± 65 | 1,078 ± 88 | 1,112 ± 85 | 1,143 ± 88 | 2,532 ± 216 |
| Express, first run | 1,560 | 1,017 ± 118 | 1,128 ± 122 | 876 ± 101 | 1,100 ± 126 | |
| Express, second run | 1,265 | 718 ± 95 | | | 900 ± 97 | 703 ± 81 |

Exact counts and warm loops are steadier:

| | 0.6.0 | 0.8.0 | Before | After |
| --- | --- | --- | --- | --- |
| Go, allocations added | 122 | 63 | 62 | 60 |
| Flask, bytecodes added | 3,611 | 4,556 | 4,837 | 4,442 |
| FastAPI, bytecodes added | 4,790 | 5,435 | 5,703 | 5,710 |
| A Python span, µs | 3.9 | 4.0 | 3.9 | 4.1 |
| A Node span, µs | 4.7 | 8.8 | 8.5 | 5.8 |

So the fixes since 0.8.0 cost about 5% in Python, perhaps 10% in Java, and little or nothing elsewhere. Most of the growth came before 0.8.0.

## What each change gained

| Change | By itself |
| --- | --- |
| **Go.** A channel of one slot holds its note, and a small value too. Other channels lose their field for notes. | `make(chan int, 1)` went from 174 to 116 ns and from 3 allocations to 1, where the stock runtime takes 92 ns and 1. `make(chan error, 1)` went from 201 to 160 ns and from 3 to 2, against 138 ns and 2. An unbuffered channel is 112 bytes again, from 144. These are medians of five turns of `BenchmarkChannels`. A request's CPU shows no gain. |
| **Go.** A receive passes over empty marks. | A send and a receive went from 67 to 59 ns, against 42, which is near the noise. |
| **Node.** All span contexts share one pair of accessors for `traceState`. | A span went from 8.5 to 5.8 µs. Each context had got closures of its own in the place of a value. A request's gain is below the noise. |
| **Node.** A path with a colon takes the quick hooks. | 260 to 420 µs less for such a request, in two runs, which is near how two processes differ. The benchmark's paths have an address in them, which is how it was found. The older builds above were given this change, to compare the rest. |
| **Node.** A response's counter is a class, and no literal with a getter. | None that could be measured. The getter had 3 µs in a profile. |
| **Python.** The queues' watches ask for the current span once, directly, and never for a pool. A call's `has_left` is an attribute and no weak entry. | 395 bytecodes and 68 ± 70 µs in Flask with threads. Nothing in FastAPI. These small changes were measured together. |
| **Java.** `Reflection` keeps the methods and fields that it has found, and two attribute keys are constants. | 58 ± 30 µs, measured together. They had 74 and 22 of the plug-in's 364 samples. |

**A mistake.** The first cache in `Reflection` was an anonymous class. Modules inject `Reflection` by name into servers' loaders, so the hooks for Jetty, Undertow and Armeria broke, and 13 of the shared cases failed. The Java figures are of that build, on Tomcat, which uses no injected copy.

## What is left

- **Python is 19 to 23% above 0.6.0 in bytecodes, and Java about 18% in CPU.** In Python that is the boundary, the watch for untraced calls and the filter of responses, each of which is a fix. Moving them into the native module was not tried.
- **A Go buffer of many slots** still takes 32 bytes a slot, so `make(chan int, 64)` takes 3 to 4 times as long as the stock one. Making the notes on first use would not help a request's own channels.
- **Node's plug-in was no cheaper than the stock SDK** with cold caches. Its profile is flat, and the native module has 3% of the process's samples.
- **Collectors decide the tail in Node and FastAPI.** Express's scavenges took 7 to 14 ms, and came 15 times in 2,500 traced requests against 11. OpenTelemetry's modules double FastAPI's objects, from 60,000 to 118,000, and two full collections of 105 ms came in 2,000 traced requests, against none. The plug-in makes no cycles of its own.
- **The median round hides such stalls,** and the pooled p99 was mostly too noisy to show them. It rose by 55 to 220% for Spring, Express and FastAPI with light handlers, with intervals above zero. The cause in Spring was not looked for.
- **No run of a handler that only computes detected its known cost.** That needs an idle machine, and ten times the rounds.

## Runs that decided nothing

A handler that computes for 20 ms got only 6 to 14 rounds, and was not run in Java.

| | p99 | Control |
| --- | --- | --- |
| Rust | +1.5% (−2.3 to +3.9) | +2.4% (−0.7 to +12.5) |
| Go | +3.0% (−5.2 to +15.6) | −3.5% (−9.3 to +13.3) |
| Express | +12.1% (+2.8 to +70.7) | +3.8% (−6.5 to +16.4) |
| Flask | −7.3% (−23.9 to +84.9) | −11.0% (−22.9 to −4.7) |
| FastAPI | +14.9% (−8.1 to +97.8) | +5.2% (−13.6 to +29.7) |

An earlier run of Go at 2 ms gave +4.2% (0.0 to +8.5). With 5 ms and a wait of 195, in 21 or 22 rounds, Rust gave +0.3% (−0.4 to +1.1), Go +0.1% (−3.0 to +3.4) and Express +4.4% (+1.6 to +20.1).
With a wait of 495, first runs of 15 rounds gave +0.3% (−2.4 to +2.9) for Flask, whose known cost went unseen, and +1.2% (−1.8 to +11.3) for FastAPI.
