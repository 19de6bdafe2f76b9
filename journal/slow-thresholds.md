# Judging "slow" against the fleet

This entry covers the margin, the buckets and the reports. usual-latency.md replaced its window and its handling of restarts.

**Problem.** Flag at least 99% of the requests above the true p99 and at most 1.3% of all, on heavy tails, with one
host slow throughout, and without shipping a duration for each request.

**Test.** `crates/rules/tests/thresholds.rs`: 2,000 requests/s for 150 s after 20 s of warm-up. Three shapes (Pareto
1.5, log-normal, and a cache with misses and timeouts) by three fleets (10 hosts with one 5x slower, 50 with one 10x,
200 with one 100x). The table repeats those nine cases with 20 seeds each. A run misses if it breaks either limit.

| design | worst share of the true tail | mean and highest share of all | misses in 180 |
| --- | --- | --- | --- |
| each host's own p99, margin 1.15 | 22.9% | 1.16%, 1.22% | 180 |
| fleet, reports at doubling intervals, margin 1.0 | 84.7% | 0.94%, 1.04% | 166 |
| the same, margin 1.15 | 94.6% | 1.08%, 1.19% | 63 |
| the same, margin 1.2 | 96.0% | 1.13%, 1.24% | 39 |
| fleet, intervals growing by 50 ms, margin 1.0 | 93.7% | 0.99%, 1.04% | 111 |
| **the same, margin 1.15 (kept)** | 100% | 1.13%, 1.19% | 0 |
| the same, margin 1.2 | 100% | 1.18%, 1.24% | 0 |

**An exact quantile is the wrong target.** Half of its errors miss slow requests. The requirement is lopsided, so the
threshold aims at the middle of the allowed range.

**The wrong guess.** The first version flagged 1.08% where it aimed at 1.15%. I blamed the rounding of buckets far from
the threshold, and turned it off until the threshold had 10,000 samples: 64 misses became 63. The cause was the report
schedule. Intervals doubled up to 10 s, so 20 s after a start one report was a third of the history. When the slow host
reported first, its requests outweighed those that the others had not yet sent, and the threshold came out high. Growing
the interval by 50 ms a report keeps each report a small part of the history.

**Buckets.** 256 to each doubling, on integers, with no library: a DDSketch crate would give the same relative error,
but its buckets could not be rounded selectively or fixed as our wire format. The threshold is always a bucket's top, so
an operation whose requests all take the same time flags none; interpolating inside the bucket could flag all of them.
At 20,000 requests/s one report had 1,953 buckets. Rounding those more than half a doubling from the threshold to four
a doubling left 283, and that bounds the traffic of an idle fleet whatever its request rate.

**Every coordinator gets every sketch.** One owner for each operation would cut that traffic, but its restart would
lose the only history, in an incident perhaps. With copies, agents prefer the answer with more samples behind it.
