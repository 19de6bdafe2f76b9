# A giant trace is held back by its own allowance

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
