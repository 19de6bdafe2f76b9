# A coordinator that is behind passes work on

*Passing work on was replaced in 0.4.0 by [weights that the store sets](weighing-coordinators.md).*

**Problem.** In a storm on eight coordinators, 2.2% of the traces were refused while seven of them had a third of their time to spare. The
eighth had idle cores too. Its machine could send the store only about 50 MB/s, enough for 7,000 of its 9,400 traces/s. Hashing gave it a full share
all the same. Among many machines one is usually slow, and it refused errors that the others could have stored.

| option | why not, or why |
| --- | --- |
| Offer a refused trace to the next coordinator | It acts only once the queue is seconds long. Admission depends on class and kind, so two triggers of one trace would often go different ways. Not built. |
| The slow one drains, as before a restart | All or nothing, and every coordinator would drain when the store is slow. Not built. |
| A share by one hash of the trace, common to all | If seven pass on a tenth, the eighth gets all seven tenths. Not built. |
| A share by each coordinator's own hash | Chosen (4a44364). Equal shares cancel out. |

The share grows with the queue, and is at its most before shedding starts. It is a plain function of the queue, so it
has nothing to wind up. It comes down slowly, because a trace whose triggers straddle a change is collected twice. That is safe,
as in any failover, and a host that is already being asked for the trace offers it to the same coordinator. A table that is 30% full counts as behind too, which
makes the simulator's overloaded seeds exercise it.

The share travels in a field that the shedding message did not use when it named no class. A new message would have been plainer, but an
older agent closes a link that carries one.

| 2,000 hosts, 75,000 traces/s, the same slow machine; one run each | refused, of 2,394,000 | wait p99 |
| --- | --- | --- |
| Before | 53,123 | 5.0 s |
| Passing on from 0.6 s of queue | 0 | 2.9 s |

The slow coordinator's backlog stayed near 8,500 traces, where it had reached 27,000. The start was then moved to 0.35 s, since that
queue was the p99.

## A half was not enough

I had capped the share at a half and let it rise over 2 s, for fear of swings. The next set of machines had two coordinators that could store
only 3,000 to 6,000 traces/s. One was shedding before its share had risen. c3de0f8 raises the share at once, to at most seven eighths at 2.1 s of queue.

| the same two slow machines; one run each | refused, of 2,394,000 | other misses | wait p99 |
| --- | --- | --- | --- |
| Up to a half, rising over 2 s | 48,760 | 131 | 4.8 s |
| Up to seven eighths at once, and [fewer copies of packs](replicating-over-many-connections.md#a-congested-path) | 0 | 3 | 4.0 s |

The price: a coordinator that restarts while seven others pass on their most gets about five times its share, until its own queue shows.

## A ledger three short

With a third of the traces being refused, the ledger counted 1,595,804 stored and the store had 1,595,807. A host had offered one trigger, the share changed
before its answer came, and a second trigger took both to another coordinator. That one refused them, while the first stored the trace. I inferred this
from the code, and a unit test then showed the double offer. An offer now stays with the coordinator that has it (bf78801).

## A deaf coordinator that looked alive

The history check found four pins late while a coordinator could send but not hear. No agent failed over. The coordinator's share was coming down in steps, each step went to every
agent, and an agent took any such message as a sign of life. Pings and roll calls had been left out of that for the same reason, and I had not thought of the new message.
