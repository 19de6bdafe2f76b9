# A starved tier never caught up

**Symptom.** The simulator offers three coordinators 8 s of load, and each message costs them a fixed time. The case that [had not ended](../an-overload-that-ends.md), 1,500 traces/s at 1 ms, now ended in 75 s.
But six of fourteen other loads still had pending triggers after 20 minutes. In each, all three coordinators had begun nearly every trace and sealed none.

**Cause.** A coordinator that takes 15 s to answer is hung up on. On the new connection the host offers a thousand traces again, and is asked again for all its pieces. Reading those takes over 15 s, so the next host hangs up.
Each such pause also counts as a stall, after which nothing is sealed until the roster has been read. A trace that waits for the roster was no work in hand, so the limit let every trace begin.

A cell has the seconds until the tier was idle, or its state after 20 to 40 minutes. Each is one seed, and a small change can double a time.

| Traces/s, and ms a message | 50, 50 | 200, 20 | 300, 10 | 400, 7 | 600, 10 |
| --- | --- | --- | --- | --- | --- |
| Before | 324 pending | 1,441 pending | 1,467 pending | 622 pending | 4,231 pending |
| The wait before a hang-up doubles each time, and traces that await the roster count as in hand | All stored, still busy | All stored, still busy | 1,840 | 1,880 | 3,917 pending |
| In place of that doubling: agents wait twice the longest late answer, while every coordinator is full and has been late twice | 760 | 1,428 pending | 600 | 520 | 4,435 pending |
| **Also without `Full`, after two answers that took 15 s** | 960 | 1,360 | 600 | 520 | All stored, still busy |

Our first guess was that the hang-ups were the whole loop. But a false silence alone has each host of a trace offer it to the next coordinator, which pulls it again. The longer wait prevents both.
In the two deepest cases the coordinators had begun everything, so they had no queue and did not say that they were full.

**Cost.** If a coordinator really hangs while all are full and late, its traces move later, by twice the longest late answer of the promptest one.

**Left after that.** Each coordinator still collected most traces, so these backlogs took five to twelve times as long as the work needs. The last column, at about 24 times the capacity, was not run until it was idle.
These coordinators are hundreds of times slower than a real one. None of this was run on processes.

**A second attempt failed.** The first column's 400 traces should be stored by 181 s. These were stored by then, on two seeds:

| Change | Stored |
| --- | --- |
| None | 0, 387 |
| No hang-up unless another coordinator is prompt | 0, 81 |
| A trace stays with a silent owner for three times the next owner's longest late answer | 395, 0 |
| Both | 375, 383 |
| Both, and a floor of 128 KiB for the limit | 357, 327, and all by 362 s |

Only the two together help on both seeds. They were not kept: they miss the bound, and a host whose own long cut has just healed has had the same late answers, so its traces would stay with a dead coordinator for minutes.

**A third attempt was kept.** A count of the messages showed four sources of offers: the first coordinator to wake got every waiting trigger, unread offers were repeated, second offers went to peers that were as late, and weights of zero moved whole queues.
In a later attempt, a coordinator *lags* from one answer of 1.5 s until it has been prompt for 0.9 s, and is pinged meanwhile. So a healed cut misleads an agent for only that second. A lagging coordinator excuses the peers that fell silent while it did, gets no repeats, and takes no trace from a live peer.

Each cell is the time until all is stored, as a multiple of the work, on eight seeds of the first column.

| Change | Time |
| --- | --- |
| None | 6.8 to over 8 |
| Patience for lagging coordinators, with no excuse for silent ones | 1.7 to over 8 |
| All of it, but a weight of zero still moves traces | 4 to over 8 |
| An earlier form, with a floor of 128 KiB for the limit | 2.7 to over 8: pings and roll calls take over half of the time |
| All of it, with a lag from 2 s; from 1 s | 1.7 to 4.8; 1.3 to 2.0 |
| **From 1.5 s (chosen), on 16 seeds** | 1.3 to 1.8 on fourteen, 2.2 and 4.8 |

A lag from 1 s failed the agent's test of coordinators that pause in turn for 1.5 s. The second column now takes 1.1, 1.4 and 6.1 times its work on three seeds, where it took 7.5 or over 8. None of this was run on processes.

**Its cost.** A coordinator that hangs while all its peers lag keeps its traces, and gets new ones, for eight times their lag. No form of it brought [a starved tier's pins](../late-pins.md) within 2 s.

**Undone.** A tester of the fix ran it on processes, with two coordinators of which one stuttered. If the other hung, 22 of 24 errors missed their 10 s and the slowest took 31 s. If the other lost the store, 16 did. None had before.
Those faults are likelier than a tier that takes 15 s over every answer. By reading, the longest lag was kept while answers stayed slow, and a lagging peer was refused even as relief for an owner with no store. A next attempt should mend both.

**One seed was a toss of a coin.** The test demanded that seed 1 end within 40 minutes, and it failed after the changes to late hosts. We suspected their extra fingerprints, and were wrong. These are the minutes for seeds 1 to 22, sorted:

| Code | Seed 1 | Minutes | Median | Over 40 |
| --- | --- | --- | --- | --- |
| 0.7.0 | 23 | 12, 15, 15, 18, 19, 21, 23, 25, 26, 27, 31, 33, 34, 36, 37, 38, 43, 46, 47, 57, 59, over 80 | 32 | 6 |
| With cluster version 12 | 53 | 12, 15, 15, 15, 17, 17, 25, 25, 29, 29, 29, 31, 32, 33, 33, 40, 42, 43, 44, 48, 53, 56 | 30 | 6 |

The test keeps its load and its 40 minutes, and now demands them of most of 20 seeds. Code that ends three runs in ten passed the old test three times in ten, and passes this one twice in a hundred. The demand on every seed is a known issue.

**Tests.** `a_tier_that_is_hung_up_on_for_its_lateness_ends_every_trigger_in_most_runs`, and from the other side `a_trigger_leaves_a_coordinator_that_died_during_its_hosts_cut_a_second_after_that_heals`.
