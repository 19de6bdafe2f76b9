# Firing for the requests on an entry's lost host

**The problem.** Only a request's entry fires `failed`, and only its own agent fires `crash`. When the whole machine died, its requests in flight fired nothing, though the hosts that they had called held their
pieces for a minute. We knew from reading the triggers: the ledger's `unknown` was the only sign.

The constraints were these. A host serves 9,000 visits a second, two hosts a second may be reset, and a zone of 670 can go at once. The trace should be stored within 10 s of the death. Finished requests and clean restarts must fire nothing.

## Which requests were in flight

| Evidence | Verdict |
| --- | --- |
| A callee's reply could not be delivered | Rejected. A write to a dead machine succeeds, TCP gives up minutes later, and a proxy hides even that. |
| Every visit of the last N seconds whose trail names the lost host | Rejected. At 750 entries a second, N = 30 flags 22,000 finished requests for about 40 open ones, and N = 1 misses each request that waits longer than that after its last call. |
| A visit that ended after the entry was last heard | Rejected alone. It misses the request whose callee answered at once and which then waited for a database, and those are the likeliest to be open. |
| The entry sends a low watermark: all older requests have ended | Rejected. One long poll holds it back for 30 s. |
| **The entry sends a watermark 300 ms old, and fingerprints of the open requests that are older** | Chosen. It is exact up to the last checkpoint, and what remains is bounded by the heartbeat. |

A checkpoint rides on frames that leave anyway, so it adds no frame or wake-up. It carries only the changes to its list, so long polls cost 10 bytes each on a link, and an empty one is about 10 bytes.
Sending the whole list was dropped on paper: a stall of 5 s would have cost 900 MB/s in a fleet with six coordinators. The price is that 40-bit keyed hashes of unflagged requests over 200 ms leave their host, as a goodbye's already do.

The requests that ended between the watermark and the death are flagged wrongly: 0.3 to 1.3 s of them on a quiet link, and up to about 0.5 s where roll calls keep frames coming. By calculation that is 300 traces for a host with 750 entries a second, 600 a second
at two resets a second, and 200,000 for a zone, which is under 3 s of a storm. They share one kind, so the coordinator's turns between kinds keep them from delaying other errors.

They were errors, though most ended well, and are [now undecided](what-a-lost-entry-can-show.md). A second tier, with the unsure ones as `slow`, was considered. But for a request of 50 ms the true failures are all in that tier, and on-call would not find them among the errors.

## Who decides that the host is dead

Nothing can tell a dead host from one that is cut off, so three cheap checks keep the mistakes rare and small.

- A coordinator waits 4 s, and counts afresh if it has heard no host for 2 s.
- An agent needs most of the coordinators that could have heard the lost host. One slow or cut-off coordinator would otherwise turn its own trouble into a flood of triggers.
- A host that the "dead" one has called 2 s or more after its last sign of life puts its firing off, and drops it if the calls go on ([why](bugs/backlog-hides-a-lost-entry.md)). Sharing that evidence between hosts would cost another round to the whole fleet, and was not built.

Checkpoints are kept by pool and not by host, so a reboot needs no case of its own: the old pool just falls silent.

Noticing takes 4.8 s, and a seal with a silent host takes 5.8 s more. So the trigger's deadline is backdated by 4 s, which the offer's `waited_ms` already allows. On four hosts the traces were stored 5.8 to 6.3 s after the kill.

## Cost on the other hosts

Every host hears of every loss, in about 20 bytes and the list. Only a visit whose own caller was lost fires, so a trace gets a trigger for each direct callee and not for each of its 11 hosts.

| Finding the visits, at 9,000 a second, in the test profile on a busy machine | For each visit | One loss | 670 losses, with 50 listed requests each |
| --- | --- | --- | --- |
| Scanning the pool's last seconds (visits with no spans, so a floor) | 0 | 25 ms | |
| A queue of the last 8 s of calls, with each trail parsed | about 290 ns, with the parsing of records | 0.8 ms | 8.8 ms |
| **The same with the crumbs' text hashed** | 20 ns (best batch) | the same | the same |

The queue takes 2.3 MB at that rate. The scan remains for the seconds after an agent's restart, when the queue is short.

**Not covered by the simulator.** Heartbeats belong to the agent's shell, which the simulator replaces, so it sends no checkpoints. The tests are the three files named `lost_entries.rs`.
