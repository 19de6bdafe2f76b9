# An agent that falls behind stays behind

## The problem

Once [late hosts were cheap](late-hosts.md), the healthy storm at full size failed in another way. A hot agent needed 0.23 of a core. After 45 s on a machine that lost a third of its time it needed 0.56 to 0.74, and it never caught up.
[The run](where-the-time-goes.md#the-first-answers-the-hot-agent-and-the-deciding-thread) has the figures. Reading showed three ways in which lateness makes work:

1. Pieces went oldest first. With a queue of 7 s, each one is sent just too late for its seal.
2. A trace that misses its seal is offered as late work, and its coordinator also comes back for it. Both ask the agent again, at the same rank as new traces.
3. An old piece is in a packed segment, which is unpacked for each of its visits.

## What was built, and undone

Commit e413b2a1 has the code and its tests. A class whose oldest piece has waited 4 s is sent newest first. A pin that has missed its seal goes after all the others, and is not offered for up to 30 s while over 512 pieces wait. One turn in 16 goes to the oldest, and one to those pins.
Newest first at all times was not built: after a stall of 2 s at 80% load, the oldest piece would wait 10 s, where in order it waits 2.

## What it gained: little that can be shown

`storm-starved --wait-factor 52 --seconds 35` gives the five agents less than they need. These are alternate runs on a machine of their own, in the order of the columns and then of the rows.

| | Before | After |
| --- | --- | --- |
| First pair: whole in 10 s; rings that overflowed | 34%; 5 | 34%; 3 |
| Second pair | 42%; 1 | 67%; 0 |
| Third pair | 63%; 0 | 97%; 0 |

Each pair favours the new order, but every run was better than the one before it, so the machine may only have been getting faster. One pair on a crowded machine gave 56% and 58%.
**At full size two hot agents were again saturated for good,** one of them at 3% stolen time. So the order was not the whole cause.

**We undid it.** In the healthy storm, the build with it refused 4.2% of the error triggers, most for want of pins, where d851fbb3 refused 0.04% on the same machines. The build before it refused none, on better machines.
A pin that has missed its seal stays until its piece is stored, and this change put that off for up to 30 s. That is a suspicion and no proof: the agent without it has not been run on those machines, and the seal's fixed deadline is as likely a cause.
The cost is that two runs at full size describe an agent that is not this release's.

## The wrong guess

We took the pieces for the cost. In the first pair above, traces on other hosts were not `complete` either, so those agents had no time even to answer. What an agent cannot put off is the drain, a pin for each ask, a lookup for each fingerprint and a pin for each hit.
A saturated agent's profile has the index's chains at 12 to 13%, unpacking at 11 to 16%, and a flat rest. No order of pieces sheds the first of those.

## To try next

| Idea | Why |
| --- | --- |
| Let an agent that is behind refuse slow traces, as a coordinator does | It is the only cure that removes asks. Today that begins only when its pins run out, and then errors are refused too. |
| Have it say that it is behind, and hold its revisits until it is not | Pongs now pass pieces, so its round trip no longer shows that. |
| Make no revisit for a trace that its host will offer | After the storm, 2.5 million revisits took minutes, and those that came a minute late added `evicted` doubts for good. |
| Keep unpacked segments across commits | The cache has 32 KiB, and six links read at different places. It could save 16% at most. |
| Read the pins' timers and sweeps in proportion to what is due | A saturated agent has 80,000 pins, and three passes of `Agent::sweep` read them all. The sweep runs 16 times in a history, which pins shorten, so it can run every 50 ms. It took 3 to 9% of a saturated agent. |
| Wait longer for a host that is sending, or admit less while seals go without pieces | d851fbb3 did both by accident, since its answers waited behind its pieces. It made 0.16 partial revisions for a first one, against 0.39. |
| Lengthen `storm-starved` until pools evict and pins run out | Its 30 s showed none of this, and a run at full size takes 50 to 80 core-hours. |
