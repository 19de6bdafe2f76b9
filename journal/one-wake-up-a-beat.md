# An agent wakes once for a beat's frames

## The problem

With 2,000 hosts and 7,500 traces/s on one machine, the agents took 10.2 cores. That is 510 µs of each agent in each beat of 100 ms, for about four pieces, which take 22 µs each on a busy host.

A trace of its system calls showed three wake-ups in a beat. It woke for the first coordinator's frame, again 8 ms later for the others', and halfway to the next beat to drain its ring.
Each began with cold caches. Switching tasks was 11% of the profile, and no other function was over 2.5%.

The floor is one wake-up, three reads, three writes and the four pieces: about 150 µs.

## Method

On a crowded machine two runs of one build differ by a quarter. So the variants ran in one storm: host *n* ran variant *n* modulo their number, and we summed each group's CPU time over 6 s.
A run with the same seed and one variant gave each group's weight, or else the variants swapped groups. Ratios repeated to within about 5%, so a smaller gain is not shown.

| load | `backtrail-lab run` | stands for |
| --- | --- | --- |
| Wide | `storm --hosts 400 --rps 1500` | 2,000 hosts on one machine |
| Busy | `storm --hosts 48 --rps 6700` | 200 hosts at 25,000 traces/s |
| Unthinned | `storm-unthinned --hosts 24 --rps 18000`, also with `--flagged 0.001` | Real hosts |

## What was kept

| change | load | CPU, against none of these |
| --- | --- | --- |
| Sleep until an eighth of a beat after the next frames are due | Wide | 0.80 |
| And only look at the rings' cursors halfway, unless they are filling | Wide | 0.73 |
| Fetch the pins, index entries and records of 64 messages together | Busy | 0.94 and 0.98 |

Fetching [had gained nothing before](agent-turns.md#fetching-ahead), when a pin lasted 0.1 s. It now lasts 6 s, and its release finds it cold.

**Sleeping is safe only while every link keeps the beat.** A coordinator whose clock is 20 ms behind the others' would have each frame wait 90 ms, and would take that for congestion.
So the agent sleeps only after a turn that had a frame on every link, in the second beat in a row. It stays awake for every seventeenth beat, to see whether the beat has moved.
The price is up to 12 ms for each hop of a walk, and up to a beat for a request to the agent's HTTP port or for the first export after a second without one.

## Against 0.5.0

Three alternating pairs of runs on twelve cores of the crowded machine, with each version's own coordinators. The new build had frame pointers and no link-time optimisation, and has every other change since 0.5.0 too.

| agents' CPU for a trace, µs | 0.5.0 | now | ratios |
| --- | --- | --- | --- |
| Wide | 1,636; 1,677; 2,034 | 1,153; 1,176; 1,311 | 0.70, 0.70, 0.64 |
| Busy, at 6,000 traces/s | 234, 260, 238 | 203, 241, 224 | 0.87, 0.93, 0.94 |

**So a busy host misses the target of 0.7.** A piece takes about 20 µs there, against a floor of 4 to 7, and no function has over 5% of it.

| share of a busy agent | |
| --- | --- |
| Recording, with the rules and the first touch of the pool | 26% |
| Writing frames: the digest, the facts and the groups of spans | 24% |
| Building pieces, reviewing pins, roll calls and statuses | 24% |
| The lab's own requests for metrics and pins | 7% |
| Sockets, and reading frames | 6% |
| Asks and releases | 7% |

## What failed

| try | load | result |
| --- | --- | --- |
| No wake-up at all halfway | Wide | 0.77, no better than looking. It would also halve the burst that a ring takes. |
| Write only one of the two progress files in a turn | Wide | 0.70 and 0.77 with the first two changes. A file that is a turn behind could vouch for an older pool, so it was not kept. |
| Huge pages for the heap | Busy; wide | 0.96 and 0.99; about 0.98. They cost each agent 7 to 14 MiB. |
| Huge pages for the pool, by `MADV_COLLAPSE` | Unthinned | 0.98 and 1.00 |
| Map the cold ring's fresh pages in one call | Busy; unthinned | 1.02 and 1.03; 0.99 |
| Also fetch templates, and each link's table of them | Busy | 0.99 and 1.00 |
| Fetch the whole table of visits before a drain | Unthinned | 1.00 to 1.07 |
| Fold each block while it is in the cache | Unthinned | 0.98 and 1.01 |
| Drain a busy host every 50 ms, and not every 30 | Unthinned; busy | **0.85**; 0.96 and 0.99. Not kept: a request can wait behind a drain, and [promise 5](latency-overhead.md) has no room to spare. Try it again with that benchmark on an idle machine. |

**Wrong guess.** Samples gathered on prefetch instructions, and a virtual machine pays twice for a miss in the TLB, so we expected huge pages to save a tenth or more.

**Recording is no cheaper.** A visit still takes about 3 µs, of which parsing and indexing are an eighth, folding an eighth and copying a tenth. Neither larger pages nor fetching ahead moved it,
so it is probably bound by its five passes over seven small records, and not by memory. What would change that is a ring in which the SDK writes folded records.
The one large cost that we found there was [redaction](redacting-by-default.md#sparing-a-span-its-search).
