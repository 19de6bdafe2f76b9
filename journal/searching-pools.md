# Keeping a request without its ID

**Problem.** A parcel that went wrong 30 s ago, with no error, was on its hosts and could not be found.

## Decisions

The rejected designs were reasoned about, and not built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How does a host find it? | It scans its pool when asked. | An index of values would cost every recorded span, for a rare question. |
| Who fires? | Hosts only name traces. The store fires the newest, in one entry of the fleet's log. | If hosts fired, a limit of 100 would mean 200,000 traces from 2,000 hosts. |
| Which coordinator asks? | All. A host searches once and answers each. | One would need a failover, and would miss the hosts that it cannot reach. |
| Where does the scan run? | In the agent's turns, by a budget of work that grows with time. | A second thread would have to read blocks while they are folded and evicted. |
| What is `baseline`? | A mark on the rule's name, with the class `slow` and the lowest rank. | A fourth class would change every ledger, ring and roll call, stored ones included. |

A template tells which keys its spans can have, so most spans are never decoded.

## Redaction

A search must not confirm a guess. Requiring a match in both the original span and the redacted one is not enough: `password!=guess` holds for `[redacted]`, so the answer would turn on the original.
A hidden value therefore meets no condition. A name can repeat a value that another span hides, so a match by operation reads the rest of its trace first.

## Results

Three hosts with pools of 360 MiB took 4,000 requests a second from the lab, in spans of 500 bytes. Two pools were full, and the measured host held 73 s, or 3.5 million spans. The machine was crowded.

| Search | Answer | That agent's CPU |
| --- | --- | --- |
| A service that no host has | 0.1 s | none |
| The newest 1,000 of a service | 0.2 s | under 0.01 s |
| A parcel's number, which few spans have | 1.8 s | 0.36 s |
| A duration that no span has | 1.6 s | 0.31 s |
| An absent value of a key that every span has | 2.9 to 3.2 s; in two of three, one host ran out of time and said so | 1.8 to 2.1 s |

The last of a baseline of 200 was stored 5.7 s after its answer. No record was dropped during a search under load.

The first budget counted only bytes, at 600,000 a millisecond. That was meant to be a third of a core, and was a ninth: the last search of the table then ran out of time on all three hosts, with only 49 s in their pools.
The core reads no clock, so a slow machine spends more than the third, as that row shows. Testing one slot of the values without decoding the span would cut that case, and has not been tried.

Two misses showed only in tests of whole clusters. A search did not drain the rings first, so it could miss a request that had just ended. And a store node waited for no coordinator that had lately been slow about drafts, which in a storm is all of them.
