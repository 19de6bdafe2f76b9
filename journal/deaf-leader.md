# A leader that can send but not hear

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
has read its sockets. If the heir lacks an entry the handover fails, but the heartbeats have stopped, and an ordinary
election follows within 1.9 s of the cut.

**Result.** Seeds 20 and 30 then had no 503 and no late trace. With a store node frozen at 1,500 traces/s
(`--bench ingest -- --tls --rate 1500 --seconds 6 --signal STOP`), the longest wait for a commit was 1.54, 1.77 and 1.49 s.

The store's own tests cut links without knowing who dialled, so they cannot make one node deaf. `cuts` is the test.
