# Stalls are no shortage

## The problem

In `pressure-stalls`, every node and each of six groups of hosts loses 30% of its time, at half of the capacity. With [the one rule](one-rule-for-admission.md), 47 to 76% of the traces were whole in 10 s, and some runs refused thousands.
`pressure-slow` with CPU as the bound had become worse than on 0.7.0. Real machines stall in this way.

## Why traces were late

I ran the scenario with links ten times as wide, and logged the stages of one seal in sixteen.

| Cause | Evidence |
| --- | --- |
| Two coordinators sealed one trace | A stall of over 0.7 s moves the traces of its first second, since those must be pinned. Their first owner woke, and sealed them too. With wide links, 14,595 seals of 66,222 lost a conflict, and each then read the store. |
| A coordinator took its own stall for a queue | It woke to round trips of 1.6 s and a rate near zero. It measured a capacity of 250 to 450 where it had 940, and wanted 1/64 of its traces. |
| Load decided patience | A small share made it *overloaded* and gave hosts five waits. It was overloaded for 93% of the time, so its seals waited for stalled hosts past their deadline. The 99th percentile left at 15 s. |
| Nothing left until the roster was read again | That took 24% of its running time. It held even the seals whose closing round had been called before the stall. |
| The window on commits counted stalled shards as a queue | Over 1,000 slow seals waited beside a link that was 50 to 85% busy. |
| The lab polled all shards in one request | That waits for the slowest of six nodes. In a model of an ideal product, 2 to 3% of the traces were seen late that way, and 0.6% by a reader of one shard. |

## What was built

- **Only one of two owners seals.** The wait for a first export leaves five seconds to settle which. A trace that moves now costs a second pull, which is a fifth of its bytes, and no second pack.
- **Admission's clock stands still in a stall.** A starved coordinator has long gaps too, so a gap counts as a stall only if all was prompt before it.
- **Patience follows one estimate,** the least delay of the busy hosts over 350 ms. Weights, shares and queues no longer enter it. The size of the load still decides whether a coordinator can afford to judge traces again (`is_storm`).
- **A closing round from before a stall needs no new roster.** Its seal is as true as one that was made just before the stall and committed after it.
- **The window on commits widens by the spread of their times,** and a few small packs no longer decide whether commits queue.
- **A coordinator gives traces away only if it has lost capacity.** A peer would be no quicker with the backlog of a stall or a failover.

| Option for two owners | Verdict |
| --- | --- |
| The origin withdraws the trace from the silent owner | Rejected. That owner may hold the only copy of a dead host's spans, and the origin cannot know. |
| The second owner delays its seal by 1.5 s | Rejected. Stalls delay the first by as much, and the 10 s have no room for it. |
| **Each host says so once the keeper has its part** | Kept. It costs one small message for each host of a trace that has two owners, and loses no copy. |
| Offer a trace to a peer when it is 7 s old, in place of the share `kept` | Not built. Under stalls half of the traces are that old. |

## What each step gained

Each figure is one run with a fresh seed, on a machine that was also compiling. One program's share of late traces varies threefold between seeds, so **these runs show the counts, and do not show that fewer traces are late.**

`pressure-stalls` with links, of 66,222 traces:

| Step | Not whole in 10 s | Conflicts | Reads of the store | Refused |
| --- | --- | --- | --- | --- |
| Before | 24% | 7,968 | 16,047 | 0 |
| Before, with the lab polling each shard apart, as in all later rows | 12% | 7,819 | 15,000 | 0 |
| One of two owners seals | 22% | 1,355 | 11,647 | 0 |
| The clock, and moves for any lateness. Another run shared the cores. | 38% | 1,856 | 20,665 | 13,158 |
| Patience, earlier closing rounds, the wider window, and moves only for lost capacity | 3.9% | 1,481 | 11,270 | 0 |
| Half a wait after a stall, in two versions | 12% and 12% | 842 and 760 | 13,852 and 9,517 | 0 |
| A short coordinator wants 85% | 7.8% | Not read | Not read | 0 |

**That polling was not kept,** so the lab as it is will show more late traces than these rows.

With the fourth step a coordinator counted as overloaded for 93% of the time, and with the fifth for 10%. Its seals then left within 8.5 s at the 99th percentile, where they had taken 15 s.
In the simulator, a pause of 2 s has 1.3% of the traces sealed twice without the first two steps, and 0.1% with them.

`pressure-slow`:

| Step | Links: late | CPU: late, and refused |
| --- | --- | --- |
| Before | 3 | 7,797 and 3,680, at a capacity of 4,263. 0.7.0 passed there. |
| All of the above, keeping 3 s of traces and wanting 110% of the capacity | 137 | 112 and 0, at a capacity of 2,620 that was measured in that run |
| Keeping 1.5 s, and wanting 85% | 10 | Not run |

With links, all but one of those 137 came long after the move. The slow coordinator ran at its full capacity, and errors kept its slow seals waiting. It now wants 85%. An heir does not, since that made traces late in one of the simulator's twelve failovers.

## Where it stands

[A later entry](move-once-and-at-once.md) has newer runs. Here no row has had three runs of three, and none ran on the last commit or on a quiet machine. "Before" is the program without this work, and "on the way" one with part of it.

| Scenario | Links | CPU |
| --- | --- | --- |
| `pressure-zone` | Passes: one run, on the way | Not run |
| `pressure-slow` | 10 late: one run | 112 late, and a pin of 2,002 ms: one run, on the way |
| `pressure-twice` | Not run | Passes: one run, before |
| `pressure-thrice` | Passes: one run with the lab as it is. Three runs with polls for each shard failed. | No valid run |
| `pressure-errors` | Within 10% of the capacity over the whole pressure, and 20% short in its middle: one run, on the way. Before: 19% and 32% short. | 26% and 43% short: one run, before |
| `pressure-stalls` | 4 to 12% late, and none refused: four runs, with polls for each shard | 54% late, and 10,652 refused: one run, on the way. Before, while the machine was quicker: 24% late. |
| `pressure-burst` | Passes: one run, before | Not run |
| `pressure-outage` | Not run | Not run |

## What is left

- **Stalls miss their 99%.** What remains is real queueing. A coordinator that wakes must send seconds of packs at once, with under 2 s left for the oldest, and the store's own stalls add 2 to 4 s to one commit in ten.
  Sending a pack's body during the wait would leave only its head for that time. It is the next design to try.
- **With CPU as the bound, stalls are a shortage.** The coordinators use 90 to 100% of their cap at half of the measured capacity, and a stall earns no time.
- **A seal that names a stalled host of its own trace is read back and made again,** for about one trace in seven. A closing round's answer could lift that gap.
- **A flood with heavy polling can cost a coordinator its weight.** When the lab put each slow poll to other nodes for each shard apart, syncs went unanswered for seconds in three floods, and whole queues moved.
  One run without that polling passed. The lab so still polls all shards at once, and reads late by up to 2 s under stalls.
- **An agent dates a trigger by when it reads it,** so a stalled origin puts off the wait by its stall.
- The agent's `backoff.rs` and `patience.rs` remain. So do `is_storm`, `is_behind`, `is_overloaded` and `is_mostly_mute`, though the middle two now follow from one estimate.
- Three weakened tests are not mended: the time in which a coordinator wants all traces again, the time in which shedding ends, and pins while coordinators are replaced. No test shows that a queue stops growing before hosts are short of pins.

## What failed, and wrong guesses

- **I expected the second seals to be the whole cause.** Without them the links were 65% busy, and as many traces were late.
- **Moving traces whenever a coordinator was late made a short tier worse.** In the simulator's failover with too little CPU, 909 of 2,374 traces were late, against 351 with no moves.
- **Late hosts alone are no bottleneck.** I measured the capacity whenever all hosts answered late, to find a starved coordinator sooner. That failover then had 471 traces late, and 40 without it.
- **The wait until 8 s on a narrow link is needed.** Without it, a seed of the simulator blamed a live host.
- **Measuring nothing while the roster is awaited hid a starved coordinator,** which pauses so often that it never has one. It stored nothing for 15 s, and kept its 6,600 traces.
- **Comparing the capacity with the best rate of commits moved traces 4 s late.** A storm's first commits come 5.4 s after its first pulls, so that rate was still low.
- **Excusing silence for longer than the last call made a waking coordinator think most hosts mute.** It reopened 3,039 traces, and 2,555 skipped their wait.
- **The window on commits swung between 1.4 and 6 s in a flood of errors.** One period with only small packs opened it. One coordinator then packed 16 to 19 MB in a second for a link of 6, and its commits took 8 s.
- **Demand left out offers over 2 s old, even in a flood.** A coordinator that was short of CPU so saw little demand, and took all errors again for 13 s.
