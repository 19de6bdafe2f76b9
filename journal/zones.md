# Surviving the loss of a zone

## The problem

Replicas ignored zones. With nine store nodes, none of the 280 ways to put them in three zones kept every quorum, and losing
the worst three destroyed 49 of 600 acknowledged traces. With six, every pair of nodes shared a group, so any zone's outage
stalled shards: 17% of new traces waited until the zone was back, and 18% of reads of the latest revision got 503.

## What "acknowledged" must mean

A trace is acknowledged when a majority of its group's voters has synced it. The loss of a zone loses nothing if every
such majority spans two zones. There were two ways to get that. They were weighed by argument.

| option | for and against |
| --- | --- |
| Hold each answer until a second zone has synced | It also covers a group that is not spread yet. But any replica serves what Raft has committed, and any 200 is an acknowledgement, so reads, search and the ledger would all need a second commit index. It does nothing for writes after the loss. |
| **Never let a zone hold a majority of the voters** | Chosen. Raft's own commit then means two zones, and the busy path does not change. A store that gets its zones late has no promise until it has spread, and `status` says so. |

## Moving a replica

Steering used to add the new voter and then retire the old one. Inside one zone that passes through four voters, two of them
in that zone. No data is at risk, since a commit needs three, but the zone's loss would leave two of four and stall the group.
If the leader then took the vote from a dead node, the zone would hold two of three.

Steering now ranks every possible change by its *exposure*: nothing, writes, or data. It takes the least exposed, and none that
is worse than both the present voters and the layout's. Within a zone that is a swap, which joint consensus makes in one change:
both configurations keep a majority without any one zone. Nodes without zones still add first and retire afterwards.

**The property test found a dead end in the first version.** Voters in zones (a, a, b, b, d) could lose any zone, but retiring any one
spare left four with two in a zone, so the group stayed at five for ever. The spares can now go together.

## The layout

A zone has `ceil(3 / zones)` seats in a group. That one rule covers one zone, two and more. A lost zone still counts, so its seats stay
empty and nothing is rebuilt. No separate detection of "a zone is down" is needed, and none could be right while its nodes fail a beat apart.

| question | choice, and why |
| --- | --- |
| A lost node's zone has no room | The replica stays missing. A third voter elsewhere would give that zone a majority. A learner there would fill other disks, and could not be promoted once a quorum is gone. |
| Does `abandon` end a zone? | No. It is how an operator ends a stall during an outage, and must not start the rebuild. The exception is a single zone that is left, whose groups would otherwise keep one replica and take no writes. |
| Nodes without a zone as one zone | Rejected. The first node to get a zone in a rolling restart would be the second "zone", and be given every shard. |
| Each as a zone of its own | Rejected. Giving six nodes one zone in turn would pass through (a, a, a, a, none, none), and put everything on the last two. And a new node that lacks its flag would quietly undo the spread. |
| **Only named zones count** | Chosen. A node without one keeps what it has, gets nothing once three are named, and counts as lost with every zone in `status`. |
| A zone's first node is back | It would be given its neighbour's replicas at once, and give them back seconds later. It now waits `--rebuild-after`. A new node does not wait. |

Founding takes the zones too. A cluster that was founded without them and spread itself would break the rule for its first seconds.

## Under a storm

120 hosts, three coordinators and six store nodes ran at 4,000 traces/s on ten cores, and one zone of three was lost. The cores were shared with
compilers, so each row is a single noisy run. Requests that had touched the lost zone's hosts before it went are left out: a fifth of the
last ten seconds' lost spans, most likely those that the dead coordinator held.

| the zone's nodes are | later requests whole in 10 s | reads |
| --- | --- | --- |
| Killed, in 0.5.0, without zones | 17% waited until the zone was back | 18% of `latest` got 503 |
| Killed, for 40 s | 99.84% in the first 10 s, and then 100%. None that was ever whole was late. | 1,192 of 1,192 got 200 |
| Paused, so silent, with the fleet's leader among them | 95.0% in the first 10 s, and then 100%. Errors: 100%. | All stored traces, searches and the ledger got 200, the slowest in 1.0 s |
| The same, at a load average of 100 | 97%, 84% and 84%. Errors: 100%. | The slowest in 0.8 s |
| Silent, with the change below, on starved cores | 64%, 80% and 66%, with slow traces refused. Errors: 100%. The limit had collapsed before the fault. | The slowest in 1.4 s |
| Silent, with the change, on quiet cores | 100% throughout, the slowest in 6.0 s, and no backlog | The slowest in 1.2 s |

An unknown ID got 503 for three seconds, while a coordinator that might hold it was silent.

**Silence was worse than death, and the store was not the cause.** Its groups had new leaders within a second. The coordinators' log showed their limit on work in
hand falling from 268 MB to 34 MB in the first 300 ms. Until a host is called silent, it counted at up to four times the usual round trip. The limit follows the upper
quartile, and a zone is a third of the fleet. The dead coordinator's traces then arrived and needed 50 to 70 MB, so they queued, and each queued trace costs a message to every host.
A host that has sent nothing since its ping now counts as no slower than the quickest quarter. A test with a fake clock shows the limit halving before, and unmoved after.
No run had quiet cores without the change, so the table does not show what it gains by itself.

Of the requests from just before the loss, whose hosts it did touch, 0.1 to 0.2% were stored late even on quiet cores, the last after 11.4 s.
