# Late work must not queue ahead of new traces

*The window for late work and the lists of returning hosts were replaced in 0.4.0 by one log of roll calls, in [the proof](the-proof.md), and one queue, in [delay before refusing](delay-before-refusing.md).*

**Problem.** One run of `host-cut-off`, with 100 hosts on 8 cores, saw 8 pins missing for up to 2.9 s around the moment
that the host came back. It did not recur in ten runs of 7bea921, so the cause below is the likeliest and is not proven.

| guess | finding |
| --- | --- |
| The lab timed pins from a trigger on the cut-off host | Wrong. It has always left such requests out. |
| A stalled store called a stored trace absent | Not seen in eight runs that asked in both ways. |
| After a narrow roll call, a slow walk never went to the fleet | A real hole, closed in c20e8ad. But with requests made to hit it and a victim starved of CPU, pins were no later before that commit than after: 1.0 to 1.4 s. |
| The return itself starves new traces | Seen. On 4 cores, a trace that never touched the host, fired 1.7 s after its return, lacked a pin at 1.94 s. |

A host that comes back makes a later revision of every trace that was sealed without it. Each coordinator opened up to
2,000 at once. They read the store, ask hosts and seal through the same queues as new traces.

100 hosts on 3 cores of a busy machine, 3,850 traces/s, two runs each:

| late work in hand | new traces stored in the worst second after the return |
| --- | --- |
| Up to 2,000 | 1,048 and 1,384 |
| Up to 300 | 3,199 and 3,097 |
| From 200, widening to 2,000 while the round trip to hosts is under 150 ms | 3,035 and 3,391 |

A fixed small bound would hold an idle coordinator to a few hundred revisions a round trip, after a cut that left it a
hundred thousand. So the window was chosen. Its threshold is 200 ms, at which admission too takes answers to be queueing.

**Cost.** On a busy tier, the revisions that follow a long cut arrive later.

## One of a crowd

**Problem.** In a full-size run, one machine of 33 hosts lost power and another was cut off for 20 s. Two sampled traces never got a queue consumer's
visit from a host of the second, though it came back with its pool. Over 32 silent hosts share one gap, and the coordinator remembered only the first of them,
to save memory. That one was dead. Every test of a crowd had brought the whole crowd back, and the simulator's fleets are too small to have one.

| option | why not, or why |
| --- | --- |
| Remember the trace under each silent host | 66 entries for each of about 400,000 traces, past the bound of 4 million within seconds. Not built. |
| Collect all such traces again when any of the crowd returns | About 5 s of the tier's whole work for each wave of returns, to find a few dozen visits. Not built. |
| Keep one list of those traces, and give each returning host the roll calls that it missed | 16 bytes a trace, and 5 bytes on the wire for each trace and host. Only its hits are collected again. Chosen (f6b4ef8). |

The history check's `stranded` profile was written for it. It has 33 late visits before the change and none after. With a 10 s absence it passed before too.
