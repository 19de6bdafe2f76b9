# A failover that fed on itself

## The problem

At full size, six coordinators at about 62% of their CPU held 75,000 traces/s. After two died, the other four stored 25,000 to 40,000 a second for as long as the storm lasted.
A rolling restart ended the same way, with 15,000 to 30,000 on all six. The rows for each coordinator and second showed this. No metric tells offers apart, so the causes are from the code and the simulator.

| What the rows showed | Cause |
| --- | --- |
| 900 MB were in hand in the first second, against 70. Round trips reached 2.6 s. | The limit rests at 1 GB, and learns of a queue half a second late. |
| The limit then stayed under 5 MB for eight seconds, at first beside 530 MB in hand. | Each period cut it again for work that the first cut had yet to drain. |
| Up to 760,000 offers a second, against 42,000 triggers. | Each false silence moved a whole queue. And all twelve hosts of a moved trace offer it after 2 s, unless they have been asked by then. |
| Twice as many reads of the store as conflicts and later revisions. | A moved trace that is then refused becomes late work on every host, and each offers it six times. |
| One slow second took a weight from 100 to 0, and then the next one's. | Cuts follow the rate, and a busy coordinator's rate falls because agents pass it over. |
| Most round trips rose to 150 to 370 ms in the second in which a stopped coordinator exited. | Probably the whole fleet's TLS handshakes for relays. Agents logged 8,426 relayed links in that run. |

One guess was wrong: that a clean stop hands over its settling traces. It stores them all, and its peers got no burst of offers.

## The reproduction

The simulator plays 165 traces/s for 45 s on 12 hosts and six coordinators, with the 6 s wait, and kills two at 15 s. Each coordinator has either 2 ms of CPU for a message or a link of 1 MB/s.
Four can just store that load with the first, and about four fifths of it with the second. Memory and the queue are scaled to the rate. `crates/sim/src/failover_tests.rs` is a shorter version.

The CPU model is harsher than a real coordinator. It charges as much for an offer as for a piece, and answers no ping meanwhile. It charges nothing for holds or reads, and twelve hosts make holds cheap on the link too.

## The result

A cell has the traces stored a second after the failure, and the share of errors in 10 s. Before is one seed, in which agents already spare a coordinator an offer that it still has. After is the range of three.

| | CPU, 165/s | CPU, 220/s | Link, 165/s |
| --- | --- | --- | --- |
| Before | 11; 1% | 17; 2% | 113; 97% |
| After | 153 to 161; 100% | 125 to 151; 75 to 99% | 130 to 133; 100% |

At 220/s the tier stores less than at 165, so the work for a trace still rises somewhat in a deep overload.

## What each change gains

Each row leaves one change out. A cell also has the offers. All are of one seed, before the two corrections below.

| | CPU, 165/s | The same with no ramp | CPU, 220/s | Link, 165/s |
| --- | --- | --- | --- | --- |
| Before | 10; 1%; 46,029 | | 7; 0%; 35,758 | 113; 97%; 12,598 |
| **All changes** | **156; 100%; 7,290** | 108; 91%; 13,642 | **128; 79%; 16,262** | **130; 100%; 7,405** |
| Work in hand ramps up | 108; 91%; 13,642 | | 138; 94%; 13,911 | 130; 100%; 7,006 |
| A trace stays with a silent owner, longer with each move | 156; 100%; 7,306 | 7; 0%; 18,197 | 11; 2%; 15,046 | 129; 100%; 7,654 |
| So does a young one, between two that were just silent | 156; 100%; 7,290 | 76; 43%; 18,747 | 45; 10%; 26,761 | 130; 100%; 7,405 |
| A recent silence counts as full | 156; 100%; 7,290 | 96; 63%; 19,892 | 111; 53%; 20,687 | 130; 100%; 7,405 |
| Orphans wait 12 s | 156; 100%; 7,795 | 90; 49%; 22,622 | 120; 65%; 19,052 | 131; 100%; 7,481 |
| Late work is offered every 16 s | 155; 100%; 7,295 | 100; 89%; 20,506 | 111; 66%; 22,377 | 130; 100%; 7,405 |
| A moved trace is withdrawn from its silent owner | 156; 100%; 7,273 | 107; 90%; 13,892 | 118; 69%; 16,482 | 130; 100%; 7,411 |
| Weights wait for twice the peers' delay | 151; 100%; 8,181 | 109; 90%; 14,109 | 117; 65%; 17,648 | 130; 100%; 7,405 |
| The limit stops at a quarter of the work in hand | 156; 100%; 7,290 | 110; 91%; 14,445 | 128; 79%; 16,262 | 130; 100%; 7,405 |

The ramp alone stored 16 a second with the CPU model and 129 with the link. So it avoids the first silence only in a narrow range, and the agents' waits are what end a collapse. At 220/s the ramp did harm, which we have not explained.
The last row gained nothing here, and is kept for the rows of the real run. So is the pause in relays after a clean stop, since the simulator has no handshakes.

## What failed

**Waiting only for coordinators that say they are full** still collapsed, to 11 a second. One that is far behind says nothing, so a recent silence has to count too.

**Withdrawing from every silent, overloaded owner** took a trace from the only coordinator that could reach the store (slow seed 45600478). The new owner must now have weight and be overloaded too.

**Putting off every cut in weight** made slow coordinators blame live hosts: 15 of 700 slow seeds failed, against 4. A low weight also makes a coordinator wait longer for its hosts. 
A quick first cut to 50 or 40 still failed 8 of 600, against 5. Cuts now wait only beside peers with 1.25 s of delay, and the same 5 fail as before. So one slow second beside peers with room still takes a whole weight.

## On real processes

`coordinator-killed` with 100 hosts, three coordinators and the wait, where the two survivors share one core. Each is one run on a machine with a load of 40 to 140, before the corrections.

| | Before | After |
| --- | --- | --- |
| 11,000/s | 877 refused and a queue for 12 s, but its player lagged by 5.7 s | All `complete` in 10 s |
| 13,000/s: `complete`, whole, slowest pin | 86.2%, 99.5%, 2.6 s | 96.0%, 99.2%, 3.2 s |

Neither version collapsed at this size, so these runs do not show that the full-size collapse has ended. **No full-size run has had these changes.**

## What it costs, and what is left

- If a coordinator really hangs or loses power while its peers are overloaded, its pinned traces move 1.5 or 5 s later, and up to eight times that if they have moved before. They can then miss their 10 s.
- A trace whose trigger's host died with its coordinator waits up to 12 s while the next one is overloaded.
- With default memory the ramp begins at 128 MB, which the simulator's small coordinators never reach. With that and an endless queue they stored 52 a second in place of 4, before young traces waited too.
- A dead coordinator's settling traces are still pulled and held again, and a death still draws every agent's relays until its weight is 0.
- A link that stalls for 400 ms in an overload is still replaced by a relay, which has all its traces asked for again. Agents logged 747 relayed links after the zone was lost.
- At 2,000 hosts the bound on holds leaves errors no room beyond the queue's, so they are refused once they alone fill it.
