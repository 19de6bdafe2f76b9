# Notes for every trace

## The problem

At 2,000 hosts a coordinator sent 15.5 kB for a trace, and half of that was fingerprints. [Notes](notes.md) avoided those, but were off. They did not serve an ID from an ingress, a hold, a dead coordinator's slots or a host with a stock SDK.
In a full-size run, each survivor of a zone's loss held 39,000 inherited traces on every host, and that filled its link.

**Notes now serve all four.** They were made the default, and [turned off again after the runs at full size](where-the-time-goes.md#the-second-question-do-notes-and-the-new-failover-hold).

## Options

These are computed for 2,000 hosts, 18 million visits a second and six coordinators, in MB/s for the fleet. A fingerprint takes 3.9 bytes, and a visit's note about 4.4 now that a batch is sorted and packed. Two thirds of each cross a zone, apart from the rival's copies.

| flagged | roll call | the rival: coordinators; inside zones | notes | notes, standing by |
| --- | --- | --- | --- | --- |
| 0.1% | 14 | 2; 14 | 80 | 160 |
| 1.1% | 136 | 2; 136 | 81 | 161 |
| 5% | 580 | 3; 580 | 85 | 165 |
| 5%, as a zone dies | 580, and 1,050 MB once | The same, inside zones | 270 for about 6 s, and 3,000 MB once | About 200, and 600 MB once |

| option | verdict |
| --- | --- |
| The rival: a round's body goes once to each zone, and an untrusted relay copies it | [Measured](#the-rival), and rejected. It spares coordinators and the links between zones. But every host still decodes, sifts and watches every trace, which is ten cores. It also needs a relay in each zone, with a failover of its own. |
| Notes at all times | Rejected. At 0.1% they cost six times the roll call, and a small fleet gains nothing. |
| An index with hosts for a whole minute | Rejected. It takes 1.6 GB, where filters take 80 MB. |
| A filter of all that any host remembers | Rejected. It would be exact, but its replay is 3 GB a coordinator, and a quiet host's notes could never expire. |
| **Follow when it pays, recall 77 s of history, and keep filters of older notes** | Kept. I had expected the history to be too large, as the first entry says. But it is only six seconds of a storm's roll calls, it comes inward, and agents of 0.7.0 can send it. |
| After a failover, recall the inherited slots and do no more | Not enough. See the first measurement: the traces that were under way arrive within a second, long before any history. |
| **In a storm, also follow the slots of the second claim** | Kept. It doubles the notes, and only while they spare three fingerprints each. It also serves traces that move for a stall or an overload. |
| Send a waiting trace's holds to the hosts in the index | Not enough, since a trace can wait for longer than the index reaches. So its first hold begins a list of its hosts. |
| An agent offers each very late stock span by itself | Rejected. One wrong clock would have it offer every trace, and unflagged IDs would leave the host. The coordinator's watch lingers instead. |

## What this gives up

A roll call finds a record of any age that a host still remembers. Notes find those of the last 75 s. The proof already excused a host that had forgotten a record from over 10 s before an outside request, so its rule is unchanged.
But an earlier request with the same ID, over 75 s old and with nothing that points to it, used to be found and now is not. A verdict that lacks its start, or needs more of the past, discards its round and asks every host.

A stock SDK's very late span was awaited while its host's table had room. A coordinator keeps as many watches, but an heir, or one that stops following, keeps them for five minutes.

## The model check

The model gained a history, ageing, expiry and holds before the coordinator did. It explores 8.9 million states of a client's retry, and catches eight planted bugs. It also passed once on a redelivery, which is left out for its time.

It found one fault in my design. When a verdict needed more of the past than the notes reach, I only marked the round as outdated. A seal that was made at its deadline then stored a search that reached that round, as if each host had said no.
Such a round now counts for nothing. The model has no closing round with a history, and no lingering. Scripted tests and the simulator cover those.

## Measurements

```sh
backtrail-lab run coordinator-killed --light-hosts --hosts 2000 --rps 9000 --flagged 1 --seconds 30 --coordinators 3 --stores 3 -- --tls
```

Both builds had default settings and no LTO, and ran alternately on a quiet machine of 32 cores, three times each. The IDs are not marked. Every request is flagged, so **these runs show what notes save, and little of what they cost.**

| | roll call | notes, not standing by |
| --- | --- | --- |
| Sent to hosts before the death, MB/s | 85 to 89 | 9 to 13 |
| In the four seconds after it | 122, 123 | 79 to 81 |
| Afterwards | 85 to 97 | 16 to 19 |
| Agents' cores; their memory | 11.8, 12.0; 24 GiB | 10.7 to 10.9; 18 GiB |
| Coordinators' cores; their memory | 3.9, 4.0; 3.2 GiB | 4.0; 3.2 GiB |
| `complete` in 10 s | 99.97% | 99.97% |

The roll call's first run is left out. It was the fresh machine's first, its CPUs waited 70 s for their host's, and only 59% were `complete`.

Those runs were meant to stand by, and did not. Weights come and go as a tier starts, which counted as a failover and put standing by off for a minute. That now ends when the weight is back.

That was not measured again on real links. In the simulator, with 60 hosts and one death among six coordinators, hosts got 12,661 fingerprints in the next three seconds without standing by, and 38,196 without notes.
With it they get under a tenth of that, which a test requires.

The lab's `tier-upgrade` from 0.7.0 passed twice at 24 hosts, untimed and with `--notes always`. In the run whose metrics were read, 0.7.0's agents sent their histories, and a new coordinator narrowed nearly every trace after two seconds.

## The rival

Commit d4d841fc has it as `crates/wire/examples/relayed_rounds.rs`. It plays one coordinator's rounds to 2,000 sockets on loopback, with no TLS and no failover. A host checks the body's SHA-256 and decodes it, and does no more.
Each cell has the direct roll call, then the rival. Cores are the median of three runs on a crowded machine.

| flagged | bytes that the coordinator sends for a trace | its cores | the relays' cores | the hosts' cores |
| --- | --- | --- | --- | --- |
| 0.1% | 9,360; 1,294 | 0.06; 0.07 | 0; 0.07 | 0.04; 0.06 |
| 1.1% | 8,254; 128 | 0.07; 0.07 | 0; 0.07 | 0.07; 0.11 |
| 5% | 7,709; 37 | 0.07; 0.07 | 0; 0.06 | 0.24; 0.34 |

So the rival spares a coordinator's link as well as notes do, sends less across zones, and gives up no reach. It lost because it adds to the hosts' work where notes remove it, and because it needs a new role.

## What is left

- **The cost of notes at a real fleet's rate of unflagged requests is only computed.** So is their memory: up to 700 MB on each of six coordinators in a storm.
- A host that returns from an outage notes all that it has recorded since. A zone's return may overflow the past, and undated traces then go to every host for 77 s. That was not run.
- A storm in a fleet that was under the threshold pays for roll calls and histories together, for up to 9 s.
- The tier does not know zones. So if two of six coordinators die, a fifth of their slots have no standby.
- The deciding thread still looks each trace up, and an heir sifts the notes that it recalls there.
- `most_held` still bounds the queue as if every hold went to every host.
