# An overload that ends

## The problem

After a minute at three times its capacity, version 0.5.0 could stop storing for good. Ten minutes after such a load the coordinators still stored nothing, errors included, and had grown to 5 GB each.
The set-up that shows it has 120 hosts, 3 coordinators and 6 store nodes on seven cores, with one more for the applications. They play 4,000 traces/s, then 27,000 for a minute, and then 4,000 again.

## What it was

The first guess, from a profile of the dead state, was a loop of repeated offers in the coordinator. That loop is real, but it is the second half. Sampling every node's metrics each five seconds showed the first:

| seconds | stored a second, by one coordinator | its queue | its limit | round trip to hosts | offers read a second |
| --- | --- | --- | --- | --- | --- |
| 15, calm | 700 to 1,100 | 0 | 268 MB | 0.1 s | 1,500 |
| 47 | 800 | 92,000 | 8 MB | 0.2 s | 15,700 |
| 78, as the load ends | 310 | 170,000 | 5 MB | 0.2 s | 5,400 |
| 95 | 360 | 130,000 | 4 MB | 1.4 s | 3,900 |
| 128 | 2 | 279,000 | 4 MB | 0.8 s | 38,400 |

The rate fell long before any offer was repeated. A profile of all the cores at 60 s gave 60% to the programs' main threads, whose busiest functions were all the agent's, and 6% to the coordinators' link and part threads. `Agent::advance` alone had 14%.

1. **A backlog cost CPU in every second.** Each new table of weights, and each `Busy`, had an agent review all its pins. Weights change four times a second in an overload, and an agent had 50,000 pins.
2. **The limit answered by starving the only work that shortens a backlog.** It shrinks when hosts answer late, and assumes that the work in hand is the cause. Here the cause was the waiting traces, so it sank to its floor of 4 MB and stayed.
3. **Nothing bounded the backlog in time.** At 120 hosts the queue had room for 333,000 traces, which is two minutes of work for a healthy coordinator.
4. **Then the offers ran away.** A late pong makes an agent take its coordinator for silent and offer everything to another. A pong makes it offer everything again. Nothing limited that, so the further behind a coordinator was, the more it was sent.
   A turn of over 0.5 s also counts as a stall, after which a coordinator seals nothing until it has read the roster again. That would explain a rate of exactly zero; I read it in the code, and did not observe it.

## What changed

| change | by itself |
| --- | --- |
| A change of weights has only the offered pins reviewed, and searches pass at most 20,000 pins a second. | 200 tables and 200 `Busy` messages beside 20,000 pins took 8,000,000 steps. They now take no more than twice what they take beside 2,000. |
| A link carries at most 1,024 offers that the coordinator's core has not taken, and 1,024 more for errors. | A coordinator that fell silent ten times was sent 54,989 offers for 4,999 traces. It is now sent 1,024. |
| The queue holds what can be stored in 10 s, and at least 20,000. | In a model of the queue, ten minutes at three times the capacity leave nine seconds of work. An outage of the store still refuses nothing. |
| Agents refuse slow traces by the hash threshold that their coordinator announces, with a margin of a half. | In the run below, a coordinator read 4,000 to 9,500 offers a second of the 10,800 that fired for it. |

The first two rows are from the agent's unit tests, with and without the change. I did not run the whole storm with each change alone.

| one run each, on a machine that other work shared | 0.5.0 | all four |
| --- | --- | --- |
| Stored a second in the overload's second half, all coordinators | about 1,500 | 5,000 to 7,800 |
| Errors whole in 10 s, after the first ten seconds of it | never finished | 95 to 99% |
| The queue after the load | about 320,000 on each coordinator 80 s later | empty 50 s later |
| A coordinator's heap | 2.4 GB | 1.1 GB |
| `overload-all --hosts 60`, which flags every request: errors whole in 10 s | 89.5% | 99.99% |
| The same: stored a second in the overload; agents' cores | 4,550; 4.5 | 6,490; 3.0 |

**Ten seconds of the latest rate was too much room.** My first version used the half-second rate that weighs coordinators. Traces that wait for a first export are stored in bursts, the room kept each burst's peak, and
the queue stood at 80,000. The storm in the second table's first four rows had that version. The room now follows a three-second mean.

**That mean must stand still while the store is out.** It fell to a quarter in an outage of 4 s, which left the queue an eighth more room than it had used. A store that then came back at half its rate for 2 s had traces refused
that it could have stored in 5 s. This showed in the model of the queue at 10,000 traces/s, and was not run on processes.

## On a quiet machine

Three runs of each, alternately, of the same set-up on eight cores of an AMD EPYC, beside two other storms on other cores. The new version is commit 4dfe4335.

| | 0.5.0 | new |
| --- | --- | --- |
| The run | Two were stopped after 280 s. One ended. | All three ended. |
| Stored a second in the overload | 2,058 | 6,465; 8,011; 6,819 |
| Errors whole in 10 s in the overload | 22.5% | 95.8; 99.6; 97.2% |
| Fresh traces in time, 40 s after it | 34% | 100% in each |
| The queue was empty after | 149 s | 24; 20; 22 s |
| Late pins, of those probed | 78 | 0 |
| Errors refused | 0 | 0; 0; **150** |

**The smaller queue refused errors** that the old one would have kept waiting. My reading is that one coordinator's room filled with errors alone while the overload's first seconds stored little. That run kept no log to show it.
Errors now have four times the room once nothing lower waits. A unit test shows that, and the storm has not been run again with it.

## Options that I did not take

- **Stop reading the sockets when the core is behind.** Pieces and pongs share those sockets with offers, so it would stall the work that ends the overload, and make the coordinator look silent.
- **Drop offers on the link threads.** It bounds the core's turn, but an error whose offer is dropped waits 2 s, and misses its pins.
- **Count unanswered offers as the window.** It needs no new message. But an agent forgets an offer when its link falls silent, so each silence would open a new window, and a trace that waits for a retry would hold a place.
- **Let agents shed errors too.** Shedding by hash alone would refuse a rare kind of error as readily as the flood. The queue knows the kinds, so errors stay with it.

## The window was not enough for several coordinators

In the simulator, three coordinators that took 3 ms over each message were offered 2,040 traces in 8 s, which is three times their capacity. After 140 s they had stored one.
Each read 2,000 to 5,000 offers in every ten seconds, and little else. Whichever had just answered a ping was offered the whole backlog again, which silenced it for 6 s, by when another had answered.
The window bounds that for one link, but every host has a window of its own. The tests had one slow coordinator, which keeps its offers while no other is live.

A pin now remembers which connections have had all its offers, and returns to one of those without a message. A new trigger, a release, a withdrawal or a new connection ends that, and the retry timer still repeats an offer that has no answer.

| Of the 2,040, stored after | 40 s | 80 s | 100 s |
| --- | --- | --- | --- |
| Before | 1 | 1 | 1 |
| Remembering the offers of triggers | 600 | 1,553 | Not run |
| And those of late work | 1,048 | 1,796 | All |

Late work matters because a coordinator that still queues a stored trace renews its hold, and the hosts then offer its records as late work.
All three coordinators still queue and collect most traces, so the backlog drains at about a quarter of the capacity. Ten other loads of up to eight times the capacity ended within 240 s.
The largest, 12,000 traces at 1 ms a message, had stored only 5,305 by then and none in its last minute, so **such an overload can still outlast its load**.
There the coordinators' late syncs took each weight to 0 in turn, and agents withdrew the whole backlog and offered it again. The next things to try are to withdraw nothing from a silent coordinator, and to withdraw a stored trace from the other queues. None of this was run on processes.

## What is left

The overload now ends, but it is not yet held well. Up to 4% of the errors are late, a few pins took just over 2 s on a crowded machine, and the limit still swings. The lab's `fleet-overload` measures those.
