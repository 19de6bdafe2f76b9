# A leader that can send but not hear

*This rule was replaced in 0.4.0 by the [takeover from any slow node](a-slow-store-node.md).*

**Problem.** The history check's `cuts` profile found `revision=latest` reads that got a 503 after 2.5 s (50 and 11 of about
7,300 traces, on seeds 20 and 30), and one trace stored after 10.06 s. Each came just after a store node went deaf.

**Cause.** A deaf leader's heartbeats still arrive, so its followers call no election. The heartbeats ended only by
accident: after 2 s without a status the node dropped its connections, and a new one needs an answer to its greeting.
The election came 1.1 to 1.4 s later. A seal can come 7 s after its trigger, which leaves 3 s.

| option | new leader after, worked out from the timers | |
| --- | --- | --- |
| As it was | 3.1 to 3.4 s | |
| openraft's `quorum_loss_probe_interval`, which goes quiet when the lease ends | up to 2.1 s, and 0.7 s more for a split vote | Not built. It counts a heartbeat that is answered after its interval as lost, so a merely busy follower would cause elections. |
| Shorter election timeouts | sooner for every fault | Not built. A stall on first-touched memory would then cost an election. |
| The leader stops its heartbeats, and hands over | 0.75 to 1 s | Chosen (7e4d05a). |

The node can still send, so it can tell the follower with the longest log to stand at once. It acts only when neither
Raft's answers nor status answers have come for 600 ms, from enough voters to make a quorum without it, and none of them is
known to be dead. It then waits one more beat, because a process that was itself stalled sees the same silence until it
has read its sockets.

**The first version was not enough.** Seeds 20 and 30 passed, but on the fresh seed 42 a manual trigger was pinned late: the
fleet's group had no leader for 2.5 s.

- *Wrong guess:* the new leader gave the lead back, since the old one's status still counted. That could happen, and a node
  whose status is late is no longer an heir. The seed failed just as before.
- *The cause,* read from the timing: a busy deaf leader has entries that it never sends, because it waits for the answer to an
  earlier call. openraft's heir waits for those entries and gives up. A second after the cut that call timed out and was made
  again, which renewed the followers' lease.

So a deaf leader now sends no appends, and its handover names no entry to wait for. The election alone then protects what
is committed, so a replica that is behind its [floor](old-and-empty-disks.md) refuses to be an heir.

**The price.** A network that stalls everywhere for 0.75 s now moves the leaders, where it took 1.1 s before. Three runs on an
overloaded machine, whose relay stalled for 0.6 to 0.96 s at a time, had 2, 2 and 182 late reads, the last also 6 late traces and
9 late pins, and no wrong answer. The old code was not run under the same stalls.

**Result** (14bd8ed). With relay stalls under 0.5 s, seeds 20, 30 and 42 had nothing late, and reads were answered 1.0 to 1.9 s after
a node went deaf. With a store node frozen at 1,500 traces/s
(`--bench ingest -- --tls --rate 1500 --seconds 6 --signal STOP`), the longest wait for a commit was 1.54, 1.77 and 1.49 s.

The store's own tests cut links without knowing who dialled, so they cannot make one node deaf. `cuts` is the test.

## Dials that never finished

Seed 20 of `cuts` was late again at bf78801, once, on an overloaded machine: 44 reads and one trace. I blamed the connections that are opened when a cut heals. The
relay's log showed most of them *during* the cut, 20 to 30 a second to the silent node. A dial belonged to the call that began it. When that call timed out, the next
in line dialled afresh with the few milliseconds that it had left, so a slow handshake could fail again and again. A dial now belongs to its link (460a237). A run opens about 950 connections
in place of 1,330. The late run did not recur in four runs before the change or two after, so this is the likeliest cause and not a proven one.
