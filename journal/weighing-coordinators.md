# A slow coordinator loses its share

In 0.3.0 a trace's hash chose its coordinator, whatever that one's health. On real machines a dead coordinator cost nothing, and
one held to 200 Mbit/s made the cluster refuse a third of a storm. [Passing work on](passing-work-on.md) had not helped: it
began when a coordinator found itself behind, and one with a narrow link finds itself idle.

Each agent also had a fixed list of coordinators, hashed by its spelling. Adding one meant a change on every host, and a host that
reached only one of two was `unreachable` in half its traces.

## Who decides

| option | verdict |
| --- | --- |
| Each agent, from its own round trips | Not built. Hosts would disagree on the owner, so a request flagged on two hosts would be collected twice. |
| Each coordinator, for itself | This was passing work on. It cannot tell its own trouble from everyone's. |
| The store's fleet leader, which every coordinator already calls four times a second | Built. It sees every delay side by side, and how late each report is. |

The table needs no consensus, because two owners are safe. A new leader carries on from the table that coordinators send back.

## What it gains

`backtrail-lab run SCENARIO --hosts 40 --slowness KIND --seed 3`: 52,980 flagged traces, three coordinators, dev builds. The 32-core
machine had a load average of 37 to 86 from other work, so the tails are pessimistic. Times are from one run, the later where there were two. None refused a trace.

| scenario and kind | complete in 10 s | p99 | slowest pin | untrue `unverified` gaps, without and with the longer wait below |
| --- | --- | --- | --- | --- |
| `coordinator-slow`, bandwidth, **never cutting a weight for delay** | 90.4% | 20.3 s | 3.1 s | not run; 209 |
| `coordinator-slow`, bandwidth | 100% | 1.5 s | 1.0 s | 12 (seed 1); 0 |
| `coordinator-slow-at-peak`, bandwidth | 100% | 1.5 s | 1.3 s | 52; 0 |
| `coordinator-flapping`, bandwidth | 100% | 1.6 s | 1.0 s | 16; 0 |
| `coordinator-recovers`, bandwidth | 100% | 1.5 s | 1.1 s | 7; **28** |
| `coordinator-slow-and-dead`, bandwidth | 100% | 1.9 s | 1.3 s | 52; not run |
| `coordinator-slow`, loss | 100% | 1.1 s | 0.3 s | 0; not run |
| `coordinator-slow-at-peak`, CPU (seed 2) | 100% | 0.9 s | 0.4 s | 0; not run |
| `coordinator-flapping`, CPU | 100% | 1.2 s | 1.0 s | 0; not run |

The first row sets `SLOWER` to 10⁹ and changes nothing else. The very first run of the second row, at a load average over 110, missed
with a p99 of 3.0 s and 184 untrue gaps.

When the storm met the narrow link, the weight was 0 after 1.6 s. It then swung between 6 and 35, around the third of its traffic
that the link could carry. Once the link had recovered, the weight climbed from 5 to 100 in 17 s.

## Rules that are there for a reason

- **The reference is the peers' median by weight.** A coordinator with no traces is quick, and would make the ones that carry its load look slow.
- **Cuts are one peer's delay apart.** A backlog goes on showing after its cause has gone. Cutting every round would empty the most overloaded
  coordinator just when all are needed. In the queue model of the tests, an overloaded tier of unequal nodes stores over 97% of its capacity.
- **Reach is a gate, apart from capacity.** Otherwise a coordinator that agents dial a second later than its peers would need 15 s to get its share.

## What was not foreseen

**Awaited work went to the wrong coordinator.** A host offered a late visit to the trace's owner under the new weights, while the old
owner, which had called the roll, waited up to 5 s for it. The simulator found this in 2 of 600 slow seeds. A watched fingerprint had 24 spare bits, which now
name the caller, and those seeds pass.

**The slow coordinator blamed its busiest hosts.** It waits longer for a host when most hosts are slow. But links share a narrow
interface evenly, so the three busiest hosts queued for over a second behind their own bytes while the median took about 100 ms. It now waits twice as
long while its weight is under 100 or it is near its admission target. Failing slow seeds fell from 43 to 29 of 600. That is no cure, as the
`coordinator-recovers` row shows. The gap is a doubt in revision 1, and no span is lost.

## Reaching a coordinator through another

Forwarding messages between coordinators would have put a second route into the proof. Splicing bytes leaves both cores as they were: the
link is the same link, with TLS from end to end.

The hard part is knowing that a link is dead. An idle link shows nothing, and a coordinator that cannot hear still sends. So only a `Pong`
counts, and an agent asks for one after 750 ms. Three things keep that from doing harm:

- The coordinator adds a `Pong` to any frame that follows bytes it has read. A busy link then needs no pings, and a slow host whose
  ping is stuck behind a giant piece does not reconnect and start the piece again.
- The old link stays until the new one has been answered. A slow coordinator is as slow by way of a relay, and in the bandwidth runs that were checked none was used.
- A coordinator with no weight is tried by relay every 5 s, not every 500 ms. Otherwise a dead one would cost its peers 4,000 handshakes a second from 2,000 hosts.

The pings' cost on an idle fleet has not been measured. At 18 µs a round trip, 2,000 hosts would take 5% of a core on each coordinator.

## Leaving

SIGTERM cannot tell a restart from a shutdown, and a host that leaves while an application runs is asked nothing about its work. So the
agent leaves on SIGTERM only if nothing has used it for a horizon. Whatever knows that the machine is going away sends SIGUSR1, and even then
the agent waits for its applications to exit, and stays in the roster if they do not.
