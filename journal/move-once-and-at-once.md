# Move once, and at once

## The problem

With [stalls no longer a shortage](stalls-are-no-shortage.md), `pressure-slow` still had 6 to 9 traces late with links, and 45 to 282 with CPU. `pressure-thrice` with CPU had about 100 errors late.
`pressure-stalls` with CPU refused 21,000 to 30,000 triggers at half of the capacity.

## Why

I ran each row once with `--log backtrail_coordinator=debug`, and read each period of admission beside the lab's list of misses.

| Row | Cause | Change |
| --- | --- | --- |
| `slow`, links | All 19 late traces came 14 s after the move. The capacity had grown from 210 to 311 where it was 190. The link was full all that time and hosts answered 90 to 140 ms late, but no seal waited. | After a fall it wants two thirds, and grows only to a tenth above its commits while answers queue. |
| `slow`, CPU | The move began 2.5 to 5 s after the fall. A starved coordinator reads its closing rounds late, so no seal reaches the window and nothing counts as waiting. It committed 14 traces a second, and showed no bottleneck. | A fall in the rate beside very late hosts is a measure too. The 500 ms before a move count from when hosts became late. |
| `slow`, CPU | The slow coordinator stored the late traces just after 1.4 s in which it did nothing but drop 3,000 others. I take them for the tenth that it kept. The share also flickered, and hosts choose a keeper by it. | It keeps none, and stands by that for 3 s. |
| `errors` and `burst` | Pulls ran at 1,900 a second before any pack was due, and that counted as a rate taken with ease. So every coordinator had "lost capacity" for good, and the first with room got the others' backlogs: 14,000 traces, and pins of 2.0 to 2.4 s. | It moves once for each fall. |
| `errors` | The capacity grew to 1,340 where it was 940, in the 8 s before an excess shows. | The same bound on growth, in a flood. |
| `thrice`, CPU | Crowded hosts held the load down, so no work waited for 7 s. The coordinators took that for spare time, and each ended 3,000 waits at once on a full CPU. | Hosts that answer late mean no spare time. |
| `stalls`, CPU | A stall counted only after a prompt period, and one stall left the hosts late for the next. Two gaps of 1.8 s took the capacity from 670 to 335, which began a flood. | A gap that is far longer than those before it is a stall too. Amid stalls a flood needs 12 s of delay, and nothing moves. |

Each change but the two thirds has a test of `admission/` that fails without them all. The changes were not measured one by one.

## Where it stands

These are runs of 52e383a5 with fresh seeds, four rows at a time on a machine of 32 cores that ran nothing else. The capacity was 2,830 with links, and 3,476 to 4,070 with CPU.
The figures in brackets are three runs of 04577e78. Other changes to the coordinator lie between the two commits.

| Scenario | Links | CPU |
| --- | --- | --- |
| `pressure-zone` | 1 of 1 passes (3 of 3) | 2 of 2 pass (3 of 3) |
| `pressure-slow` | 3 of 3 pass (6, 7 and 9 late) | 2 of 3 pass, and one has 6 late (88, 45 and 282 late) |
| `pressure-twice` | 1 of 1 passes | 1 of 1 passes |
| `pressure-thrice` | **0 of 2: 33 and 6,080 errors late,** and the second 18% short of the capacity (3 of 3 passed) | 3 of 3 pass (132, 69 and 93 errors late) |
| `pressure-errors` | 2 of 2 pass | 0 of 2: 5% short, but 21 and 24% in the middle |
| `pressure-stalls` | 7.6, 9.1 and 6.3% late, and one pin of 2,073 ms (9, 14 and 14%) | 49, 23 and 25% late; 0, 0 and 8,037 triggers refused; pins of up to 2.6 s (50, 55 and 44%; 21,000 to 30,000 refused) |
| `pressure-burst` | 1 of 1 passes | 0 of 1: no error refused, but 114 pins of up to 2.4 s |
| `pressure-outage` | 0 of 1, on a busy machine: see below | Not run |

- **`pressure-thrice` with links has become worse, and I have not found why.** One more run, on a busy machine and with its player 2.8 s behind, had no error late. Its log shows every coordinator keeping none for 3 s as the overload began.
  A peer that is not yet shedding would then get all their traces. Commit d3c937e7 tried no move within 7 s of shedding, and was taken back. In alternating runs on a quiet machine, the row passed 4 of 6 with it and 4 of 6 without, with 1 to 52 errors late.
  With CPU as the bound it passed 3 of 3 with it, and 1 of 3 without: one had 19 errors late, and one 27 untrue gaps. `pressure-slow` with links passed all six.
- **`pressure-errors` with CPU may be worse too.** One run of 04577e78 on a busy machine passed, at 9% short in the middle.
- **After the outage no error was refused, and each was whole in the end.** But the backlog outlasted the time allowed, so 2,910 later traces were late, and 325 traces had a first revision that called a live host `late`.
  Another run shared its cores for part of the outage. 04577e78 had 2,094 late and no such gap. Both show pins of 300 s, which I take for probes that waited for the frozen store.
- **Two earlier batches, with part of this work, ran while their machine lost a fifth to a half of its CPU time.** Most rows with CPU as the bound failed there. So did one `pressure-burst` with links, with 9 untrue gaps that I did not examine.
  In one pair with the same seed, `pressure-stalls` with links had 21% late against 11% without this work.

## What failed, and wrong guesses

- **Quicker moves made stalls worse.** With links, two coordinators gave all their traces to the third, and 59% were late against 28% in a run beside it. Hence no move amid stalls. In their first three seconds one still happens.
- **A bound on growth for every coordinator made an heir's traces late** in the simulator: 1 to 7 of 2,480, in two seeds of six. It now applies only where the shares set the load.
- **Keeping none moved 0.5% of the traces when the store slowed for all.** With no queue at the coordinator, the bottleneck must now last 2.5 s.
- **A flood that needs a growing backlog began too late.** At 1.2 times the capacity, the model stored 87% of it in time.
- **Fewer frames while a coordinator has no room gained nothing** under stalls, with either bound.
- **A fixed `--rps` is no test of CPU on a shared machine.** Its capacity fell from 3,700 to 2,500 within half an hour.

## What is left

- **Stalls with CPU as the bound are a true shortage.** A coordinator uses 65% of its cap at a fifth of its capacity, and 85% at half, so the 70% that stalls leave is too little. It also makes over two verdicts a trace then.
- **A coordinator under a CPU quota never packs with LZ4.** Time for which the whole process is frozen counts as its threads' rest. zstd was 8% of its profile.
- **Under stalls, most seals seem to leave at their deadline of 7 s,** since some group of hosts is stalled 88% of the time. A stall of the coordinator, of the shard or of the poll then takes the other 3 s.
