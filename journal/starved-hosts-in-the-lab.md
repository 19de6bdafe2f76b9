# Starved hosts on one machine

## The problem

At full size, [five hot hosts that were short of CPU](where-the-time-goes.md) cost nearly every trace its `complete`. No scenario of the lab and no seed of the simulator had such a host.
The simulator had therefore passed an earlier cure that gave a false `complete`.

## The scenario

`storm-starved` freezes the agents of the five hottest of 200 hosts with SIGSTOP. These runs are of d851fbb3, on 12 cores, for 25 or 30 s. Each was made once. The controls took 343 to 356 µs of the coordinators' CPU for a trace.

| Traces/s | A starved agent | It ran; waited, s | CPU against the control | Verdicts; reopenings; reads for a trace | Whole in 10 s | `complete` in 10 s, on other hosts | Rings that overflowed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7,500 | Waits twice as long as it runs, in stretches of 50 ms to 2 s | 1.4; 2.2 | 1.08 | 1.3; 0.03; 0.01 | 100% | 99.998% | 0 |
| 7,500 | Waits 22 times as long, in the same stretches | 1.4; 30 | 1.75 | 5.2; 0.97; 0.15 | 92% | 12% | 0 |
| 7,500 | Is frozen for two thirds of the time, in stretches of 0.2 to 5 s | 1.3; 24 | 1.85 | 13; 0.59; 0.93 | 98.7% | 2% | 4 |
| 7,500 | Waits 22 times as long, again. The player fell 10 s behind. | 2.0; 44 | 2.24 | 9.7; 1.02; 0.68 | 76% | 2% | 0 |
| 5,000 | Waits 30 times as long | 0.9; 26 | 2.03 | 8.0; 0.72; 0.53 | 99.96% | 52% | 0 |
| **5,000** | **Waits 36 times as long** | 0.9; 32 | 1.83 | 10.5; 1.14; 0.73 | 90% | 0.2% | 0 |

**Our wrong guess was that the ratio of waiting to running causes the collapse.** At that ratio, the first row, nothing happens. The cause is that the agent gets less CPU than it needs, so that its work piles up.
At full size a hot agent needed 0.33 to 0.45 of a core, and a wait of twice its running time left it a third. It served 11,500 flagged visits a second there, beside 9,000 unflagged ones and 75,000 fingerprints. At 5,000 traces/s the hottest of 200 serves 1,400, and needs 0.03.

| Option | Result |
| --- | --- |
| Give the five hosts the work that they have at full size | Every trace would run on them, and none would be left to show what bystanders lose. |
| Give them ten times a real host's unflagged traffic | Not run. By arithmetic it fills a ring in 0.6 s and a pool in 5 s, which the hot hosts at full size did not suffer. |
| Freeze them by the clock (the third row) | It collapses, but nothing piles up: the agent catches up within each turn. A cheaper agent, or a better order of work, would gain nothing. |
| **Scale the wait to the smaller work (the last row)** | Chosen. The agent gets 0.027 of a core and needs a little more, as it did at full size. The rate is 5,000, since a busy machine's 12 cores could not play 7,500. |

The chosen fault depends on the machine's speed, as the real one does. So compare builds in alternate runs.

**The ratio is about 2, and not 3.** At full size the parts' threads took 3.2 cores in place of 0.85, and the whole coordinator 5.3 in place of 2.3. That is 240 µs more for a trace, and the scenario adds 280. Its control is dearer, since three coordinators' fixed costs fall on a seventh as many traces each.

## The simulator's fault

`StarveAgent` makes the agent work in turns. A turn drains, reads every frame that has come, and sends one to eight pieces on each link. The agent then waits for 2 to 60 ms for each message of that turn, and after 3% of the turns for up to 4 s more.
`--starved` gives up to three hosts that fault, in a storm whose messages come again during the wait for a seal.

Of the first 600 seeds, 31 failed. In each a seal was late, because hosts that answer late stretch the coordinator's deadline. One also had an untrue `late` gap. None gave a false `complete` or lost work.

**The fault alone was not enough.** We put the earlier cure back, so that an agent answers before it sends its pieces. Only one seed in 300 then gave a false `complete`, since nearly every trace had some other gap.
So half of the seeds now have three hosts, one starved agent, no other fault and no stock SDK, and deliver every message again. With those, 10 of the first 120 seeds catch that cure. The tests run the first 100, of which five do.

## The scenarios of pressure, before this work

0.9.0's first changes to admission had never run under them. We ran each once on f6b8e1ed, with links as the bound, beside other work on the machine. The capacity was 2,817 traces/s.
`twice`, `thrice`, `zone`, `burst`, `errors` and `slow` passed. `stalls` failed with 12.6% of its traces late, where d851fbb3 had 9% in its one run. `outage` and the bound on CPU were not run.
