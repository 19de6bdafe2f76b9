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

## Results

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

The cause of that millisecond is still unknown. The one-core figure also halved since 1c46d17, and we did not find out
whether the machine or the agent's changes did that.

## What the figures say

The p50 rises by about the share of CPU that tracing adds, and the p99 is consistent with the same:

| | CPU added to a visit | p50 |
| --- | --- | --- |
| agent stopped | 1.6% | +1.4% |
| quiet | 2.8% | +2.7% |
| storm | 3.6% | +4.1% |
| quiet, one core a host | 3.8% | +4.8% |
| handlers that do nothing | 15% | +11% |

So 3% holds where a visit takes about 0.6 ms of CPU or more, and 0.8 ms in a storm. This service's storm misses it by a
point. Only less CPU will close that, and over half of it is the agent's.

Fifty rounds gave intervals 2.8 to 4.6 points wide for the p99, and 1.6 to 2.0 for the p50 on a calm machine. That is too
wide to prove the quiet p99 under 3%.
