# Fewer coordinators, and as many store nodes

**Problem.** The storm took 22 to 27 cores on eight coordinators and twelve store nodes, against a target of 16. Profiles showed no large item, and each change gave a few percent.

**What showed the way** was a run for another purpose. To measure scaling, tiers of 1, 2 and 4 coordinators were offered 25,000 traces/s each from 500 hosts. I expected them to shed.
Each took about 2 cores a coordinator and refused nothing. Eight were chosen when one deciding thread stopped at 14,000 traces/s, and I had not looked again after
[deciding in parts](deciding-in-parts.md). Each further coordinator costs 2,000 links with thin frames, whatever its load.

| 2,000 hosts at 5a8efcd; one run each, on one set of machines | coordinator cores | store cores | result |
| --- | --- | --- | --- |
| 8 and 12, full size, with four faults | 11.8 | 5.9 | The store's figure includes a rebuild. |
| 4 and 6, thinned | 10.1 | 3.6 | 552 of 2,394,000 late, all on the two shards of one leader. |
| 2 and 12, at twice the storm | 8.1 | 4.8 | 63,600 traces/s stored. |

Store nodes do not go the same way. Their limit on these machines is the network: a leader of two shards sends 180 MB/s to its followers, and the slowest of six could not.
Twelve cost about a core more than six.

These machines were also quicker than the earlier ones, by about a third at the same settings, so the tier's shape is only part of the gain.

**Wrong guess.** Shards 0, 4 and 8 were the slow ones in three runs, and share their nodes with the fleet's group, so I suspected the roster and ledger. With 2,000 agents on one machine
those nodes took no more CPU than the rest. The same three had carried 50,000 traces/s for other coordinators; the slow part was one machine's path to them.

## What it did not give

On slower machines, five coordinators carried the thinned storm with nothing late, but on 20.2 cores. The same work costs 1.6 times as much CPU on one set of machines as on
another, which is more than any tier's shape saves. Five with twelve store nodes were never run on quick machines, so 16 cores with every trace in time is not shown.

Six was then too few for faults. One could store only 4,500 traces/s, another was killed, and 14% of the traces were refused, where an earlier set with six good machines refused 0.4%.
So the manual still advises eight for this storm.
