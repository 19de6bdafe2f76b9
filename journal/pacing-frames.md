# Frames leave at 32 moments, not one

**Problem.** I had written that the fleet's network drops packets under load, and built round it. Counters said otherwise. A store node
sent 3.7 million segments in a storm and 118 of them again. The losses were all on coordinators: one had dropped 108,053 of 4.8
million packets from its own interface's queue, which holds 2,000.

A coordinator flushed all its links on one beat, so that an agent would wake once for all eight. That is 2,000 frames at once, and 2,000
answers with their acknowledgements just after. A frame is one packet, so a lost one waits for a timer, at least 200 ms. A switch's
buffer would do the same to it.

**The change** (b203ad0). A host's ID chooses one of 32 moments in the interval. Every coordinator uses the same moment for that
host, so the agent still wakes once. The interval now depends only on the number of links. A rule that followed the load would have sent a
quiet fleet's roll call in one burst.

| one coordinator, 2,000 agents, 9,400 traces/s; one run each | one beat | 32 moments |
| --- | --- | --- |
| Packets dropped by the coordinator's interface | 108,053, over this run and three others | 0 |
| Median time from an ask to its answer | 85–112 ms | 59–74 ms |
| Wait p99 | 1,771 ms | 926 ms |
| Slowest pin | 1.3–1.6 s | 0.4–0.7 s |
| Agents' cores | 9.4 | 10.6 |

An earlier run with one beat had lost little, and had a p99 of 725 ms. So the gain is in the bad runs. Answers come sooner since an ask
waits half an interval on average, where before it was made just after a beat and waited for the whole of the next.

**The price.** Agents took 13% more CPU, probably since 250 of them on a machine no longer ran in one warm burst. A real host has
one. A quiet fleet of 2,000 also waits for its moments now, which moved the median wait at 0.1% from 323 to 365 ms.
