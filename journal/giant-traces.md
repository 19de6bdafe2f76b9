# A giant trace is held back by its own allowance

*Link credit and allowances were replaced in 0.4.0 by one budget of bytes: see [delay before refusing](delay-before-refusing.md).*

**Problem.** `giant` failed two ways: ordinary traces' p99 rose from 384 to 1,853 ms, and a coordinator grew by 547 MiB, although
one trace was meant to hold 24 MiB at most.

**Cause.** Credit belongs to a link. To slow a giant, the coordinator kept back the credit that it had used, which starved
every ordinary trace on those 200 links. Those then reported a backlog, a backlog widens a link's window, and the giant took
the wider window. The brake was the accelerator.

| design | ordinary p99, alone and beside | coordinator's growth | a million spans on one host; on 200 |
| --- | --- | --- | --- |
| Keep back the link's credit (until 293626d) | 384, 1,853 ms | 547 MiB | 1.4 s; 2.6 s |
| An allowance for each stream, 16 MiB a trace | 391, 429 ms | 245 MiB | 5.2 s; 1.7 s |
| The same with 8 MiB | 393, 381 ms | under 238 MiB | 10.1 s; 1.2 s |
| And the agent stays awake for its allowance (0994683) | 395, 385 ms | under 238 MiB | 2.0 s; 0.9 s |

One run each with 200 hosts; the first two on 8 cores and the others on 32. Link credit now always comes back. A stream may send
128 KiB unasked, so an ordinary trace never sees the new message.

**Two surprises.** The agent rests 40 ms between small turns unless it is waiting for credit, and nobody had told it about
allowances: 500 MB took 10 s. And amid the storm on 2,000 hosts the one-host giant took 33 s, because a round trip there is
a 100 ms flush plus a 100 ms pack. The window now grows with the fleet, to 40 MiB, which made that 7.2 s.

## Three quarters of the window were unused

**Problem.** A million spans on one host took 5 to 31 s in a full-size storm, and 1.6 s alone.

**Method.** `giant --hosts 200 --coordinators 1` at 4,000 to 9,400 traces/s, which is one coordinator's share of a storm. A temporary patch
delayed every message to an agent by 200 ms, gave the fleet 2,000 hosts' window, and logged the stream's progress. One run each, on a busy machine.

| change | ordinary traces/s | one host | 200 hosts |
| --- | --- | --- | --- |
| 6f27c2e | 9,400 | 15.2 s | 4.9 s |
| A reserve of credit for large pieces (9cc49bd) | 6,000 | 16.0 s | 6.0 s |
| And the whole window under way (437c629) | 4,000 | 5.2 s | 3.6 s |

The first guess was credit. A link could pass 4 MiB only while half the allowance was free, and a storm with a 200-host giant left as little as 144 of
512 MiB. At 4 MiB and a round trip of 260 ms, a giant takes the fleet's 31 s. That was real, but did not bind in these runs.

The log showed 10 MiB a round trip, with the store answering in 30 ms. The 40 MiB window was divided by the hosts of the walk, so the entry host, long
finished, kept half. It was then renewed in halves, and since a stream arrives as a burst, the second half's threshold was missed by the overshoot of one
piece. It is now shared among streams that have much to send, and renewed in eighths. The agent's turns, its pool and the store were never the limit.

**The price.** With the 40 MiB window the coordinator grew by about 400 MiB, against 260 before. The likely cause is that a giant's spans share a read's buffer
with ordinary traces, which keep it until they are stored, so that the cost follows the giant's rate and not its size. That was not confirmed.

**Left.** Credit cannot be taken back, so a finished giant's link returns its share of the reserve only as it sends more. Six giants on different quiet hosts
of one coordinator use it up, and further ones fall back on the ordinary allowance. Letting allowed bytes bypass credit would end that, with a new wire version.
