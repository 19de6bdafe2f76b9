# Ten thousand hosts at five times the traffic (simulated)

*Narrowing a roll call to a service, the remedy below, was removed in 0.4.0 by [the proof](the-proof.md), which asks every host.*

**Question.** What does each node send and receive at five times Larkspur's size, and where does the fleet-wide roll
call stop being affordable?

**Method.** 10,000 hosts, 2,000 services and 40 coordinators, at commit 7e89483. A whole storm took 4.8 GB at 2,000 hosts,
so one coordinator was simulated with its fortieth of the traces, and a host's figures are multiplied by 40. At 2,000
hosts that shortcut gave 360 frames/s and 52 kB/s for a host on direct calls, where the whole fleet gave 361 and 51.4;
on mixed calls, 226 kB/s against 234. The command is
`backtrail-sim cost --hosts 10000 --coordinators 1 --traces-per-s 9375 --routes mixed`. The kinds of call are those of
[walk-or-roll-call.md](walk-or-roll-call.md). Control bytes are uncompressed, in both directions, without spans or TCP
headers. Nodes compute in no time, so these are counts and say nothing of CPU.

| traces/s | calls | a host: frames, messages, control | a coordinator: frames, messages, control |
| --- | --- | --- | --- |
| 7,500 (0.1%) | mixed | 440/s, 1,600/s, 13 kB/s | 109,000/s, 0.39 M/s, 3.3 MB/s |
| 82,500 (1.1%) | mixed | 670/s, 2,300/s, 30 kB/s | 168,000/s, 0.58 M/s, 7.6 MB/s |
| 375,000 (storm) | direct | 900/s, 2,200/s, 61 kB/s | 224,000/s, 0.56 M/s, 15 MB/s |
| 375,000 | mixed | 1,100/s, 5,200/s, 90 kB/s | 283,000/s, 1.3 M/s, 23 MB/s |
| 375,000 | mesh | 1,100/s, 3,100/s, 77 kB/s | 266,000/s, 0.78 M/s, 19 MB/s |
| 375,000 | mixed, before queues were narrowed | 1,100/s, 5,200/s, 896 kB/s | 287,000/s, 1.3 M/s, 224 MB/s |
| 375,000 | blind mesh | 1,100/s, 3,100/s, 1,941 kB/s | 265,000/s, 0.78 M/s, 485 MB/s |

No run had a violation, and every trace came out whole.

**Where it stops.** A trace on the fleet's roll call costs 5 bytes a host. Its own spans are 20 kB, so the roll call
outweighs the raw trace from 4,000 hosts, and a trace compressed threefold from about 1,300. At 2,000 hosts a blind storm
costs each coordinator 107 MB/s, which it can bear. At 10,000 it costs 485 MB/s, nearly 4 Gbit/s, and 19 GB/s in all to
collect 7.5 GB/s of spans.

**The remedy** is to name the callee's service, which narrows the roll call to that service's hosts: 485 MB/s becomes
19. Extending that to queues took mixed traffic from 224 MB/s to 23. Calls that name nothing, and services that export
through OTLP, still go to the fleet; a fleet of that size made mostly of those should be split into clusters.

**What is left.** Every round goes to every host, even with no fingerprint for it, so that a host that has just started
a service can say so. Five rounds a second are 100,000 of a coordinator's frames at any load, and are nearly all of the
first row. Skipping hosts that a round does not concern would remove them, but would trust a registration that may be
stale, so it was not done. Fewer, larger coordinators divide that cost.

**At 3dafa32** the storm rows were run again. Frames fell by a quarter.
Mixed traffic rose from 23 to 71 MB/s a coordinator: a tenth of its traces now go to the fleet. I take those to be the slow walks that c20e8ad sends there
to keep the pin promise, and did not confirm it. That path takes at most 1.2 million fingerprints a round.

| Calls | A host: messages/s, kB/s | A coordinator: messages/s, MB/s |
| --- | --- | --- |
| `direct` | 2,100, 60 | 530,000, 15 |
| `mesh`: proxied, and naming their service | 2,900, 74 | 720,000, 18 |
| `mixed` | 5,000, 285 | 1,260,000, 71 |
| `blind-mesh`: proxied, and naming nothing | 2,800, 1,940 | 700,000, 485 |
