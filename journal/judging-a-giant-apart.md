# A giant is judged on a thread of its own

**Problem.** A verdict reads all of a trace's facts. Beside a job with a million messages, the other traces of its part waited up to 6 s, and on a crowded machine 2 and 5 of 80 missed their 10 s.

| Option | Result |
| --- | --- |
| A quicker verdict | Matching in the calls' order had halved it. A trace may have 8 million facts, so it would still take seconds. |
| A verdict that can pause | Sorting, matching, the findings and the skeleton would each become a state machine, and the fleet would change between their steps. |
| A further part for giants, where they begin again | Their records are pulled twice. Messages that name a trace would have to be passed on, and a late `GaveUp` lets a stream's records count twice. |
| **The collection leaves its part for one verdict** | Chosen. It takes that turn's snapshot. The part sets its input aside and replays it in order, so the giant sees what it would have seen behind a slow turn. |

Only a decision that reaches the verdict leaves, and only from 10,000 facts. Pieces and grants stay in the part.

**Gain.** No turn's work now grows with the verdict, by the counted steps of `no_turn_of_a_giants_verdict_grows_with_its_size`. A scripted trace is stored while a giant's verdict is held back for 6 s. In one run of the job with a million messages, none of the 80 traces beside it missed its 10 s. The longest took 6 s, which is the usual wait.

**Checked** with the simulator's `--giant-facts 3`, which sends most traces this way. Of 400 seeds each, plain, `--harsh` and `--churning`, one failed, and none did without the flag.
Harsh seed 5329 has a needless gap for a first export, after a host did not answer the last round. That looks like the known issue of a stall at the end of the wait.

**Left.**

- Reading a giant's stored facts for a later revision still happens in the part. So do tidying them when a host begins a second stream, and answering `/api/v1/collections`.
- A piece that was set aside is dropped if its link closes before the verdict ends. It then counts as a hit, so its host is asked again or gets a gap.
- The giant itself is no quicker. Alone, a million spans are stored in 5.9 s, which is the wait for a first export. The 10.3 s of the full-size run was in an overload, and was not reproduced.

## A bug

Only new input was set aside. An offer that a flood had left unread reached the giant while it was away, and the coordinator panicked. Such offers now wait with the giant.
