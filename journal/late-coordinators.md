# Late coordinators

## The problem

At full size, losing two of six coordinators left the other four storing a quarter to a half of what they can, for the rest of the storm. One of them reopened 59,000 settling traces in a second.
Up to 13,000 seals a second gave up their wait for a "stall", and many were read back later. One profile of such a coordinator had decisions and verdicts at the top, and hardly any sealing.

Every deadline assumed that a late answer is the host's fault. When the coordinator was late instead, missing a deadline made more work, which made it later.

| Cause | What it cost |
| --- | --- |
| A congested coordinator waits 2.4 s or more for a round, but a seal waited 1.2 s. | The batch was reopened before the rule that names a stalled host could apply. |
| After a pause of 500 ms the roster is stale until the next sync. | Every batch that was due was reopened, and every collection that had its pieces was judged each 200 ms. |
| Past its deadline, a trace whose round was still out was judged each 50 ms. | Twenty verdicts a second for each such trace. |
| A limit that has reached its floor takes the present round trip for the network's own. | The coordinator stopped counting as congested just when it was slowest, and called its busiest hosts silent. |
| A trace that began late got its last call after 700 ms. | A second roll call, and verdicts while it waited for that. |

## Measuring

`parts --hosts 400 --traces-per-s 1000 --seconds 15 --trouble T` plays five kinds of lateness, after 7 s of healthy storm. The counts repeat exactly. Its store keeps nothing, so a read costs nothing there.
Its delays are scripted and do not shrink with the load. **So it shows what lateness costs, and not that a real tier recovers. None of this has run at full size.**

Each cell has the verdicts, the reopenings and the reads of the store for a trace. Each row adds one change, and an empty cell is unchanged.

| Change | `behind` | `pauses` | `queued` | `taken-over` | `stalls` |
| --- | --- | --- | --- | --- | --- |
| Before | 5.65, 2.55, 0.82 | 2.48, 0.39, 0 | 1.17, 0, 0 | 1.41, 0, 0.01 | 2.08, 0.06, 0.12 |
| 1. A coordinator that is congested in a storm is *behind*. Its deadline is then as long as its rounds' patience. | 5.28, 2.44, 0.81 | | | 1.40, 0, 0.01 | 2.07, 0, 0.02 |
| 2. Without the roster, traces wait as they are. A naming round serves for 15 s, and not 7. | | 1.02, 0.01, 0 | | | |
| 3. A trace that began late keeps its roll call, and has no verdict until that is answered. | | | 1.00, 0, 0 | 1.26, 0, 0.01 | 1.76, 0, 0.02 |
| 4. In a storm, traces outside the queue name a stalled host too. | 5.19, 2.44, 0.73 | | | | 1.48, 0, 0.006 |
| 5. Round trips of 250 ms, or a standing queue, count as behind. | 1.02, 0, 0.04 | | | 1.00, 0, 0 | |
| 6. No verdict every 50 ms. | 1.00, 0, 0.023 | | | | |
| 7. A round is not cut short as its last 64 answers arrive. | 1.00, 0, 0.020 | | | | |
| 8. A seal waits for the piece of a host that is being heard. | 1.00, 0, 0 | | | | |

Row 5 gains so much because it turns rows 1, 3 and 4 on. Under `behind`, seals with a gap fell from 82% to none, and the parts' CPU from 519 to 140 µs a trace, side by side in the tests' profile.
In the other four columns the change in CPU was within this shared machine's noise. Under `stalls` the second verdict adds the stalled host's name.

## What it costs

A coordinator that is behind seals by 8.4 s in place of 7, which leaves 1.6 s for the commit. It takes longer while answers are still arriving. Under `behind`, the slowest first revision took 13.8 s for 11.2, but had no gap.
The simulator's ordinary seeds are too small to be a storm. With the storm, or the storm and the lateness, forced on, 8,400 runs failed only checks of time: 80 on the deadline, and one on a needless wait. After row 8, 62 of 1,600 more failed on the deadline, and none otherwise.

A real storm of 4,000 traces/s from 120 hosts failed once at a load average of 145: 12,913 traces were late, and the lab did not ask for some of them for 9 s. We did not find the cause.
In three alternating pairs after it, both builds had all traces `complete` in 10 s, with a p99 of 6.2 to 6.4 s.

### The longer deadline was taken back

That 8.4 s narrowed a promise, and *behind* was far wider than an overload: one slow period, or the 15 s of low weight after each restart. One stalled host then held every seal for the longer time.
The state is now split in two. *Behind* keeps the savings that delay nothing. A seal is late only while the coordinator is *overloaded*: it has told agents that it is full, within the last 7 s.
Even then a trace gets back no more than its time in the queue, and past that waits only for hosts that are heard, or for over 64 at once.

| Tried | Result in the tests of `verdicts/lateness.rs` |
| --- | --- |
| Make all of *behind* depend on being full | 1,474 further verdicts for 9,500 traces under `queued`. |
| End the overload with *full*, 3 s after the queue | The last 104 traces to begin were cut short and read back. |
| **End it 7 s later** | All the counts hold, and beside a stalled host no seal is later than 7.3 s. |

## Revisits

Revisits for a first export went last and oldest first, so after a stall none was in time. Those that fell due in the last second now have half of the room. The rate rises from 2,000 to 6,000 a second while nothing queues and
commits take under 600 ms. Beside 60,000 old revisits, a request that ran on for 3 s is now `complete` by 8.5 s. **What those reads do to a loaded store is not measured.**

## Wrong guesses

- **We thought that requests which run on miss their 10 s in a healthy storm.** About 60 a second ran on, and none of the 500 misses that were examined was fired between 40 s and 142 s. They cluster around two stalls of hosts, which also held up their revisits.
- **We expected row 1 to be the fix.** By itself it did little under `behind`, since the coordinator no longer knew that it was congested.
- The benchmark's hosts at first claimed nothing at a roll call, which gave a sixth of the late traces a gap that no real host would cause.

## Not built

| Idea | Why not |
| --- | --- |
| No hold for a trace that is taken over | Nothing in an offer shows that its last owner had called the roll. Only a stored trace's repeated trigger now goes without a hold, if the store answers within 350 ms. |
| A conflict that reads nothing | The loser may have spans or triggers that the winner lacks, and only the stored skeleton can tell. |
| A tally for a round that is called without the roster | It would save 8% of the roll calls under `pauses`, but must be dropped if a host has joined. |
