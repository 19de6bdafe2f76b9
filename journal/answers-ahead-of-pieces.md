# An answer that is true by itself, and goes ahead of pieces

## The problem

Every trace needs every host's answer to two rounds. An agent queued each answer behind the pieces that it owed, so [a few hot hosts that were short of CPU](where-the-time-goes.md) cost all traces their `complete`.
The order was a part of the proof. An agent raised no alert for a trace that was being pulled, so a piece could be the only sign of a visit. An earlier attempt only reordered the queue, and gave a false `complete` in 210 of 600 traces.

## The rule

When a host answers a round, each record that it has of a trace which that round names or closes is in an earlier piece on that link, or is claimed by a hit or an alert in this answer or an earlier one. A piece meets only a claim that came before it on the link.

| Part | What it does |
| --- | --- |
| Alerts | Every record of a watched trace raises one, whether or not the trace is being pulled. The `Hello` says so, since an agent of 0.8.0 does not. |
| Order at the coordinator | A hit and a piece each have their place among the messages of their batch, and a part takes them in that order. Hits used to be moved ahead of the turn's pieces. |
| Order at the agent | A turn sends one slice of pieces, then its pongs, and then its answers. The pieces that are left wait for the next turn. |
| A coordinator of 0.8.0 | It moves hits ahead of pieces, so it still gets every owed piece first. The link's version tells the agent. |

That deleted the queue of mixed answers and pieces, the holds for roll calls whose answers had to wait, and the early hits.

## Options

| Option | Why not |
| --- | --- |
| Answer before the turn's slice | Both leave in one write, so it gains no time. An ask and a roll call often share a frame, and each such trace would get a hit. With the slice first, an agent that keeps up sends what it always did. |
| Take back an alert once a piece has carried its record | The rule would hold. But a piece that comes after the seal is dropped, so only the alert can stop a ruling from lifting that host's gap. |
| Take all hits after the turn's pieces | It is sound, and it asks again for each trace whose piece follows its hit closely. That is the usual case on the one host that has no time for it. |
| Keep pongs behind the pieces, and date each answer | Only a pong shows that a machine was restored from a snapshot, so the answer would need a clock of its own. A late pong also makes the coordinator give up on a host that is still working, and judge its traces without their pieces. |

An ordinary trace raises no alert, since its round follows its last record. A trace that records more is named again, and an alert counts only against the rounds before it.

## The counterexamples

`crates/coordinator/tests/verdicts/overtaking.rs` puts a real agent, 8,000 pieces behind, among the scripted hosts. Each shortcut was switched on in one build, and failed its own case.

| Shortcut | Case | What it gave |
| --- | --- | --- |
| No alert for a subscribed trace | A second visit during the wait, whose piece the closing answer passes | `complete` without it |
| Hits ahead of the turn's pieces; or no hit for a subscribed trace | A whole piece and then a hit, read in one turn, with no wait for an export | The same |
| Lifting any participant's gap | It owes both rounds, sends a piece after the seal, and then says no twice | The same |
| Trusting alerts across links | The link or the agent ends between the rounds | The same |
| Trusting the alerts of a host that declined the watch | Its closing answer passes the piece | The same |
| Pongs behind the pieces | A restored machine answers a round | `complete` on its word |
| All hits after the pieces | A hit and then its piece, in one turn | A second ask |

A further case has the host give up or evict the pin after its claim. No shortcut was tried against that one.

## On real processes

The simulator and the scripted tests had passed the earlier attempt, so its case also ran on a cluster of three hosts. Each of 9,000 traces got a second visit on a host that had sent its piece, 3.5 to 5.2 s after the trigger.
That host's agent was stopped for 0.4 to 1.9 s at a time, and ran for 3 ms in between. Every revision was read, and every trace ended whole and `complete`.

| Programs | Traces with a `complete` revision that lacked the second visit |
| --- | --- |
| Answers first, with no alert for a subscribed trace | 669 |
| This change | 0 |
| With the rulings that lift a participant's gap | 0 |
| These agents under coordinators of 0.8.0 | 0 |
| Agents of 0.8.0 under these coordinators | 0 |

Of 400 seeds of `--starved`, none gave a false `complete` or lost work. [A starved agent](a-starved-agent.md) has the gain in a storm. There a healthy trace still takes 1.01 verdicts and no reopening.
