# Walk alone, roll call on open edges, or roll call always

*The choice of policy stands. Narrowing a roll call to a service was removed in 0.4.0 by [the proof](the-proof.md), which asks every host.*

**Problem.** Breadcrumbs name only the hosts that replied. A roll call finds the rest, at a cost of hosts times
triggers. All three policies were built into the coordinator and run in the simulator. Commit 0b99cc6 removed the two
that lost; its parent runs them with `--strategy`. Every figure here is simulated, from one seed.

**Load.** `backtrail-sim cost`: 12 visits a request, five hosts a service, eight coordinators, no faults. *Direct*:
every call is dialled and answered. *Mixed*: one call in eight times out, is hedged, queued, retried, mirrored or
proxied. *Mesh*: every call is proxied and names its service. *Blind*: the same with no names.

## What each misses

| policy | mixed, 2,000 hosts, 75,000 traces/s | 2,000 fault seeds that break a promise |
| --- | --- | --- |
| walk alone | 13.5% falsely `complete`, 36.6% never whole | 1,221 |
| open edges | none | 0 |
| always, ignoring crumbs | none (run at 1,500/s, and on one coordinator's share) | 14: a missing host was not named |

A roll call cannot hear from a dead host, so only crumbs can name it. Each method covers the other's blind spot.

## What each costs

Control bytes for one host, in kB/s, and in brackets the median wait for the first revision.

| hosts | traces/s | calls | walk alone | open edges | always |
| --- | --- | --- | --- | --- | --- |
| 200 | 1,500 | direct | 12.3 (15 ms) | 12.3 (15 ms) | 34.1 (31 ms) |
| 200 | 1,500 | mixed | 14.4 (38 ms) | 34.8 (45 ms) | 45.2 (49 ms) |
| 2,000 | 1,500 | direct | 1.6 (22 ms) | 1.6 (22 ms) | 13.0 (134 ms) |
| 2,000 | 1,500 | mixed | 2.1 (44 ms) | 7.8 (152 ms) | 17.2 (183 ms) |
| 2,000 | 1,500 | mesh | 1.5 (22 ms) | 3.0 (137 ms) | 13.0 (135 ms) |
| 2,000 | 1,500 | blind | 1.5 (22 ms) | 10.4 (136 ms) | 13.0 (137 ms) |
| 2,000 | 75,000 | direct | 51.4 (86 ms) | 51.4 (86 ms) | 428.2 (419 ms) |
| 2,000 | 75,000 | mixed | 57.7 (124 ms) | 234.0 (262 ms) | not run |

Open edges costs nothing where crumbs suffice and is never wrong, so it stays.

## The surprise: queues

I expected mixed traffic to cost less than a mesh, since most of its edges are closed. It cost more: 43% of traces went
to every host. Only one call in 48 was queued, but a waiting message has no visit to bear out its service's name, and
any trace that expects more was put to the whole fleet, about twice. Commit 7e89483 asks only the named service's hosts
to answer and watch. It turns to the fleet when one of them is silent or has lost records, and before declaring a call
`unanswered`. For one coordinator's share of the storm on 2,000 hosts, a host's fingerprints fell from 4,001 to 49 a
second and its control bytes from 27.9 to 8.0 kB/s, with the same waits. The open-edges column above is from before that.

The first form of it was wrong where a receiver uses an OpenTelemetry SDK: its records wait in an exporter, so the hosts
that it had called were pinned after 6.4 s. Such services still get the fleet's roll call.
