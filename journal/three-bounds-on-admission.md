# Three bounds on admission, in place of one limit

## The problem

At full size the tier stored 56,500 of 75,000 traces/s beside idle cores, and a fifth of the probed pins were late. One limit on work in hand answered to the hosts' round trips and to commits. The run's rows, by coordinator and second, showed four faults.

| What the rows showed | Cause |
| --- | --- |
| Offers were read at exactly 39,000, 43,500 or 46,500 a second, while the limit grew to 950 MB and round trips stayed at 120 ms. | Those are multiples of the 1,500 that a part read in a turn. So turns took 150 ms, and unread offers had no pins. Round trips are measured before the parts, so **the limit could not see the coordinator's own CPU**. |
| Commits read 1,325, 293, 1,349 and 325 ms in turn, and the limit fell to 10 MB. | The median of 100 ms is that of a pack or two, so one slow shard passed for the store. |
| Round trips reached 200 ms on machines that shared their cores. | The target was 150 ms over the least ever seen, which was about 40. |
| Errors were refused beside a queue of 2,000. | Only 1,333 holds a second were allowed, and any wait of 350 ms needs one. |

Late in the run one coordinator read 220,000 offers a second, for 27,000 triggers. By arithmetic most were late work, which a full queue answered with `Later`, and which each host then repeated every 2 s.

## The coordinator's CPU

| option | verdict |
| --- | --- |
| Feed the length of a turn to the limit | Not built. It is one more controller with a dead time, and pins are late before it acts. |
| **Begin at most 320 traces, or 8 MB, in a part's turn** | Built. In a steady state a turn does as much work as it begins, so this bounds its length at any load. Nothing is measured or tuned, and a part with CPU to spare never reaches it. |

A part now reads 6,000 offers in a turn, and there is one part for each core, where there was one for two.

## The store

The store gets a trace 5.8 s after it begins. [Seven traces for eight commits](admission-without-collections.md) drains a queue of 5 s in 40, and then lets the whole backlog in.

| option | verdict |
| --- | --- |
| A higher target for the old limit | Not built. It swings later, and as widely. |
| **A window on all traces that have begun: the store's rate times 7.7 s** | Built. It applies only while the median of 2 s is over 1.2 s. In the test's model, at three times the store's rate, the store is never idle and no commit of the second minute takes 3 s. |
| Hold slow seals back in the core | Not built. It starves them beside a store that is slow at any load. |
| **Slow seals yield 4 s in the client's queue, which is ordered by deadline** | Built. It protects errors from the first 6 s of excess, which no window can foresee. |

No real run has had the store's throughput as its only bottleneck, so that case is tested in the model and the simulator alone.

**The window first followed the last 2 s of commits, and so throttled a store that was only slow.** A dip in the commits shrank the window, which began fewer traces, which made a deeper dip 7 s later.
In the model, a store with no limit on its rate and commits of 1.3 s got 55% of the load. The window now takes the best 2 s of the last ten in which the store was delayed, and that store gets all of it.
With commits of 3 s it gets about 87%. A storm that begins beside a slow store still takes about 20 s to open the window.
On real processes at 2,500 traces/s, with 1.2 s added to every sync and so commits of 2 to 3.5 s, 106,857 traces missed their 10 s with 64dd4f9f, 20,695 with the first window, and 12 with this one.
That is one run each of 70 s, on a crowded machine. Where the store's rate is the limit and varies by 40%, the model's longest commits are 4 to 6 s, against 4 to 12 before.

## The hosts

The limit now counts only what is being pulled. It rests at half of the memory, and is cut only after two periods of 250 ms of queueing, or two late reviews. Its floor fell from 4 MB to 512 kB.

With one late review of 250 ms as the signal, the simulator's sudden overload had a pin of 2.17 s. Two in a row, of 50 and 150 ms, brought it under 2 s. Errors then waited in the queue, as they should, and one took 12.7 s:
the queue turned to newest first after 5.1 s. A trace that has waited needs no further wait for an export, so that bound is now 7 s.

## The queue

| option | verdict |
| --- | --- |
| A hold that also serves as the roll call | Not built. A tally lives for 10 s and its hits need a ticket, so it would touch the proof. It saves only the holds of an overload. |
| **Four times the budget for holds, and none needed for an error** | Built. A full queue admits errors only as fast as they are collected, so their holds cost about as much as their roll calls. |
| **No answer to late work that finds no room** | Built. Its host then doubles its wait, up to 16 s. |
| A queue of 3 s for slow traces, to spare the hosts' pins | Not built. It would refuse bursts that hosts have room for. |
| **Stop the queue's growth when a host has used five eighths of its pins** | Built after the runs below, in which skipped waits began the decline. It is tested only in a model. |

A gap for a first export used to stay if its revisit had waited for 45 s, since hosts forget. They remember evicted traces for minutes, and a doubt about a forgetful host is no worse than the gap. So none is dropped now, and an overload only slows them.

## What it gains

One run each on a quiet machine of 32 cores, with 200 hosts and 18 s of storm, half of it errors. Before is 3f416ad0 and after is 216c5e59. They also differ by [stable owners](stable-owners.md) and the parts' threads, so **no change was measured alone**.
The lab was killed before it had cleaned up, so each run had the earlier ones' leftovers, and three further runs gave nothing.

| | before | after |
| --- | --- | --- |
| One coordinator on four cores, offered 40,000/s: stored a second, at best | 8,012 | 23,672 |
| Errors whole in 10 s; all traces | 10%; 5.6% | 99.86%; 57% |
| The lab's slowest pin; cores in use | 2,420 ms; 3.0 | 2,002 ms; 3.8 |
| Three coordinators, offered 50,000/s: stored a second, at best | 37,314 | 47,863 |
| Errors whole in 10 s; all traces | 54%; 36% | 94%; 75% |
| One on eight cores, offered 60,000/s | | 50,170 on 7.8 cores, for five seconds |

The last two filled the machine, so their players lagged by up to 4 s. The driver took a fifth of a core. Four cores are now all in use, so the rest of the way to 36,000 is the cost of a trace.

## What still misses

`fleet-overload` has not passed. Both runs had 120 hosts and one store node, on a machine whose load was over 100, so neither had its core to itself.

| | three coordinators on one core | one on one core | required |
| --- | --- | --- | --- |
| Stored a second: steady, overload | 5,103; 3,751 | 7,634; 5,007 | 95% |
| Errors whole in 10 s | 94% | 93% | 99.9% |
| Stored traces that were in time | 66% | 78% | 80% |
| Late pins | 19, up to 3.2 s | None | None |

Neither refused an error. In the first, each coordinator had a third of a core, of which disk interrupts took a tenth, and round trips reached 1 s with 1 MB in hand. Its three least queues, of 20,000 each, are stored late and explain the 66%.
Reading offers was 4% of its profile, so that does not explain the lower rate. In the second the player lagged by 5.7 s, and offers swung between 6,000 and 24,000 a second. Either that lag or the agents' shedding made the swing.
A run on a quiet machine must tell which. If pins are late there too, the next step is to begin fewer traces in a turn that took long.

The simulator shows late pins with three coordinators that each take 3 ms over a message, and can store about 85 traces/s together. The limit's floor of 25 traces, doubled for errors, is then nearly 2 s of pieces ahead of any offer.

| The slowest pin of an error | A floor of 512 kB | 128 kB |
| --- | --- | --- |
| 150 traces/s | 4.6 s | 1.9 s |
| 255 traces/s | 5.0 s | 4.9 s |
| 75 traces/s, at 10 ms a message | 11.5 s, and the backlog ends in 140 s | 8.3 s, and it ends in 240 s |

The lower floor was not kept: it leaves the pins late at three times the capacity, and it slowed the last case's recovery.
