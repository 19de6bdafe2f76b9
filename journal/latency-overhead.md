# Measuring 3% of a p99

Promise 5 says that tracing adds at most 3% to the p99 of a service whose requests take about 10 ms. That is 300 µs,
in a figure that one stall of a virtual machine can double. The benchmark is `crates/sdk/benches/overhead`.

## The method

- **Real processes.** An open-loop client calls a chain of three axum services. Each shares its cores with a real agent
  and keeps them half busy. Latency counts from when a request was due. Every failed request must be in the store.
- **One process, three listeners.** Each service listens traced, untraced, and untraced again as a control. Separate
  processes would differ in placement and memory layout, perhaps by more than the effect.
- **The same second three times.** A round plans one second of arrivals and work, and plays it to each side in a random
  order. Chance in the traffic, which decides a second's p99, then cancels. A pause after each second keeps the agent's
  work out of the next side's time.
- **Work is steps, not time.** A handler that spun until a deadline would absorb whatever else ran on its core.
- **The median round.** Pooled over all rounds, the control differed from its twin by +163% (−20 to +613) in one run,
  because a few seconds held stalls of over 50 ms. The median of the rounds' ratios gave −0.9% (−3.3 to +0.5). Both are
  printed, with the count of stalled seconds on each side, so that stalls caused by tracing cannot hide.

Two faults in the benchmark were found late, one each way (1c46d17). With 900 µs of work a hop, the untraced p99 was
19 ms, which dilutes the overhead; it is now 450 µs and 11 ms. And only the traced side read the attribute values, so
their cache misses counted as tracing.

## The wrong guess: that the microbenchmark predicts it

A visit takes half a microsecond in a loop. In a service, traced against untraced, it took 17 µs of CPU more, of which
10 µs remained with the agent stopped. A profile of traced seconds less untraced ones, at 0d699d2, found no
culprit:

| in the middle service | µs a visit |
| --- | --- |
| attributes, with the misses on their values | 2.6 |
| the client layer | 1.4 |
| `memcpy` | 1.2 |
| axum's wrappers, with the server layer inlined | 1.1 |
| Begin, Call and Reply | 1.7 |
| everything else outside the kernel | 1.9 |

A request runs each of these once, after the kernel and the handler have had the caches, so the likely cost is misses
and not instructions. And 17 µs is 2.8% of this service's 610 µs, on cores that are queueing already. The promise is
therefore about CPU a visit, not about latency: it is marginal here, and should have room where handlers mostly wait.

## First results

At 1c46d17, the change in the median round's p99, with its 95% interval:

| | traced | control |
| --- | --- | --- |
| quiet | +0.5% (−1.3 to +3.4) | −1.5% (−3.3 to +1.8) |
| agent stopped | +1.7% (+0.1 to +2.9) | −0.3% (−2.2 to +2.2) |
| storm, on a noisy machine | +4.1% (+2.5 to +7.0) | −0.9% (−3.3 to +0.5) |
| quiet, one core a host | +9.6% (+6.0 to +13.0) | +0.2% (−1.9 to +3.1) |
| handlers that do nothing | +158% (+125 to +187) | +4.3% (−0.9 to +15.1) |

## An attempt that failed: making the agent give way

With empty handlers the p99 rose by 1.2 ms, which is about one drain. So we guessed that requests were waiting behind the
agent on its core. Since Linux 6.12, a task that asks for a long time slice is preempted by others as they wake, and
unlike a higher nice value that cannot starve the agent in a storm. A toy with two processes on one core seemed to agree.
It was built (6cd3dad), measured against its parent, and removed.

| change in the median round's p99 | default slice | 50 ms slice |
| --- | --- | --- |
| storm | +3.8% (+2.4 to +4.8) | +4.3% (+1.9 to +5.6) |
| quiet, one core a host | +4.1% (+2.5 to +7.0) | +5.0% (+3.6 to +6.5) |
| handlers that do nothing | +105% (+94 to +270) | +102% (+69 to +462) |

We took that as proof that the guess was wrong. It proved only that a long slice does not make the agent give way. The
one-core figure also halved since 1c46d17, and we did not find out whether the machine or the agent's changes did that.

## The millisecond was the drain after all

The benchmark now also prints how much longer the services' threads wait for a core. A scheduler trace showed the agent
running for 0.5 to 0.9 ms at a time. On a busy machine the tail hardly appeared, so the options were compared on an idle
one, at 60bb8f5 with the agent patched: empty handlers, ten rounds each.

| agent | change in the median round's p99 | added wait for a core, µs a visit |
| --- | --- | --- |
| drains every 50 ms | +101% (+91 to +231) | 6.3 |
| drains every 5 ms | +24% (+13 to +31) | 3.2 |
| calls `sched_yield` about every 32 traces | +30% (−1 to +79) | 4.4 |
| runs as `SCHED_IDLE` | +43% (+1 to +143) | 1.7 |

Short drains were chosen (e6837bf): a drain aims to find 32 KiB, and comes at most every 5 ms. The other two act only
among the tasks of one control group, which the benchmark's processes share and a real agent and its services do not. An
idle-class agent could also be starved in a storm, and without a privilege it cannot leave that class. In the storm it
changed nothing that 26 rounds could show: +1.5% (−1.7 to +4.6) against +1.7% (0.0 to +3.8).

The price is wake-ups, about 45 µs each. In four side-by-side pairs at 9,000 visits/s, the agent went from 2.4-3.0% of a core to
3.3-3.8%. A host that records less than 0.65 MB/s drains as before.

## Where the service's 11 µs go

Traced seconds less untraced ones in the middle service, at 7c61fb6, on a busy machine:

| | µs a visit |
| --- | --- |
| the SDK's own code, layers included | 4.6 |
| the kernel, which varied from −1.8 to 5.2 between runs | 2.8 |
| `malloc` and `free`: three header values, and the boxes that axum makes for any layer | 1.6 |
| `http`: hashing, parsing and storing three more headers | 1.5 |
| axum's and tower's wrappers | 1.1 |
| `memcpy` | 1.0 |
| hyper | 0.7 |

Inside the SDK, the samples gather on the first load from a draft, a visit or a spare. A task resumes on another core, and
those misses come one after another. Prefetching them where a layer resumes (2fb563f) took the SDK's part from 4.6 and
4.6 µs to 3.2 and 4.1. The samples then moved to the prefetches themselves, which suggests that what remains is TLB misses.
Over half of the cost is in other libraries, and is the price of having a layer and three headers at all.

## What the figures say

Fifty rounds had given intervals up to 4.6 points wide, too wide for a claim of 3. At 7abba8e, in the median round:

| | rounds | CPU added to a visit | p50 | p99 | control's p99 |
| --- | --- | --- | --- | --- | --- |
| agent stopped | 110 | 1.6% | +1.7% | +0.2% (−1.5 to +1.2) | −0.3% (−1.5 to +1.4) |
| quiet | 200 | 3.1% | +2.1% | +1.5% (+0.3 to +2.7) | −0.1% (−1.5 to +1.4) |
| storm | 230 | 3.3% | +2.3% | +1.5% (+0.4 to +2.2) | 0.0% (−0.8 to +1.2) |
| quiet, one core a host | 154 | 3.3% | +4.5% | +4.9% (+3.8 to +5.7) | +0.6% (−1.2 to +1.5) |
| handlers that do nothing | 40 | 14% | +6.7% | +27% (+21 to +31) | −0.5% (−3.5 to +1.5) |

So the promise holds for 0.6 ms of work on four cores. On one core every microsecond of the agent's is taken from a queue
that is half busy, and it does not.

The storm had read +3.8% before, and it would be wrong to credit the changes above with the difference. The old code gave
+1.7% in the short run at 60bb8f5, and the CPU added to a visit is the same 20 µs. Machines and days differ by more than
one run's interval says.

**The shortest drain interval went from 5 to 15 ms.** At 5 ms an agent took 5.0% of a core at 9,000 visits/s on the quiet machine, where 4.5% is allowed; at 15 it takes 3.9%. The latency
figures were taken at 5 ms. Only hosts above about 2 MB/s are affected, which is the case of the empty handlers.

Measured again with drains 15 ms apart, at 7584484: quiet +0.7% (−1.1 to +2.6), storm +1.3% (0.0 to +2.2) and agent stopped +2.1% (−0.4 to +4.0), with
controls of +0.3%, −0.1% and +1.1%. The stopped run had half the rounds and a noisier host, and its interval does not exclude 3%. The service's own part is still 9 to
12 µs a visit, so the third pass in [span-cost.md](span-cost.md) did not show here.

## With values from the SDK, and a batch agent

The aims were 0.6 of the CPU that 0.3.0 adds to a visit, and 3% on one core and on four. **Both are missed for visits of 0.6 ms.** The figures are in
[the manual](../docs/performance.md#application-latency): 0.79 of the CPU, and intervals that end at 3.02 to 4.5%.

**The floor is in the service.** [Writing values in the SDK](values-from-the-sdk.md) and fewer wake-ups for frames took the agent from 6.9 µs to 4.5 in alternating runs, and left the service's 10 where they were.
That alone is 0.55 of 0.3.0's total. Traced seconds less untraced ones in the middle service, on one core of an overloaded machine, where everything cost about twice as much:

| | µs a visit |
| --- | --- |
| The client layer | 2.8 |
| The server layer | 2.1 |
| Beginning, filling and ending spans, and the reply's record and trail | 3.9 |
| `malloc` and `free` | 3.6 |
| `memcpy` | 1.5 |

No function is over 1.6, and each runs once a request with cold caches. Taking the three header values from one buffer for each thread changed nothing in a loop (1,938 ns against 1,919), and was dropped without a run in a service.
In the agent, on one core, switching tasks is 20% of the time, and copying, indexing, folding and compressing records about 11%. So what is left there is waking for flagged traces.

**Scheduling policies**, on one core when it is quiet, in one run of 126 rounds each. Six of the 21 agents of the first run were profiled for 20 s.

| agent | p50 | p99 | added wait for a core, µs a visit |
| --- | --- | --- | --- |
| The default policy | +4.4% (+3.5 to +5.0) | +3.2% (+1.6 to +4.9) | 2.6 |
| `SCHED_BATCH` (kept, 56b27f0) | +3.1% (+2.5 to +3.7) | +1.8% (+0.3 to +4.0) | 2.1 |
| `SCHED_IDLE` | +2.8% (+1.9 to +3.9) | +3.5% (+1.6 to +5.4) | 0.8 |
| Stopped | +2.2% (+1.6 to +3.1) | +1.5% (+0.6 to +3.2) | −0.1 |

The p99s cannot be told apart, so the choice rests on the p50, whose intervals barely overlap. A batch thread does not preempt when it wakes, and keeps its share of the CPU, so the objections to
`SCHED_IDLE` above do not apply. Its effect on a storm's walks was not measured by itself.

The last row shows how little room there is: with no agent at all, the service uses half of the 3%. An interval is still about two points wide at 490 rounds, so a true 2% needs about twice as many to be shown.
Not built: having a coordinator hold each release until its next frame to that host, which would save one wake-up for each flagged trace.
