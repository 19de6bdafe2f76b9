# Ten thousand hosts at 375,000 traces/s

**Question.** At five times Larkspur's size, what breaks first, and what would mend it? Nothing here ran on real machines. Bytes are simulated, and cores are computed from [measured costs](notes.md#measurements).

## Bytes

One of 30 coordinators was simulated with its share: `backtrail-sim cost --hosts 10000 --coordinators 1 --traces-per-s 12500 --seconds 3 --notes 300`. Random notes stand for the unflagged requests.
At 2,000 hosts and 6 coordinators a link has 1,500 of those. Control bytes are uncompressed, in both directions, without spans, TLS or TCP. One run each, with no violation and every trace whole.

| hosts | finding hosts by | a coordinator's frames/s | its fingerprints/s | its control, MB/s | control for a trace, kB |
| --- | --- | --- | --- | --- | --- |
| 2,000 | Roll call | 65,000 | 34 million | 165 | 13.2 |
| 2,000 | Notes | 61,000 | 277,000 | 44 | 3.5 |
| 10,000 | Notes | 211,000 | 449,000 | 63 | 5.0 |
| 10,000 | Roll call, computed: the run was stopped at 11 GB of memory | 220,000 | 170 million | 710 | 57 |

A trace took 34 kB between real nodes at 2,000 hosts, which notes should bring to 28. At 10,000 hosts add 1.5 kB of control, and 12 more frames at about 75 bytes of TLS and TCP.
That is **about 30 kB, or 1.09 times**, against a target of 1.25. With the roll call alone, which is [still the default](notes.md#why-they-are-off), it is about 67 kB, or twice its own figure at 2,000.

## Cores

The 2,000-host column is the full-size run, without notes. Its links' share is from 0.5.0's cost of 0.6 ms for a link each second, and 0.37 ms on the agent.

| | 2,000 hosts, 6 coordinators | 10,000 and 30, roll call | 10,000 and 30, notes |
| --- | --- | --- | --- |
| Coordinators: traces + links + finding hosts | 12.4 + 7.2 + 0.3 | 62 + 180 + 7 | 62 + 180 + 6 |
| Store nodes | 11 | 56 | 56 |
| Collection for a trace, µs | 415 | 810 | 810 |
| Agents: links + finding hosts | 4 + 10 | 110 + 260 | 110 + about 0 |

So the goal for CPU is missed by a factor of two, and links are the whole cause.

## What breaks, in order

| what | why | what would mend it |
| --- | --- | --- |
| 1. Links | They cost hosts × coordinators. Each coordinator's 10,000 take 6 cores before any trace, and its traces 2 more, so a machine of 8 is full. More coordinators do not help. | Frames every 200 ms would halve that, within the 2 s for pins. Relays for 50 hosts each would divide it by 50. |
| 2. The deciding thread | It takes every answer and pong, and all notes. It was a third busy in one sample at 2,000 hosts, and notes add a fifth. So it also stands in the way of fewer, larger coordinators. | Relays that merge the answers with no news; notes sifted on the links' threads |
| 3. Whatever notes cannot serve | A storm's first 4 s, and traces with IDs from outside, cost each coordinator 480 MB/s or more. A host's table of watches holds 16 s of those, and then declines them. | `--notes always` for the first. For the second, [a filter of older traces](notes.md#options). |
| 4. Overload | Holds go to every host, so a queue has room for 16,000 traces, or 1.3 s. | Narrow the holds, which needs the request's date in its offer |
| 5. The fleet's group | One Raft group takes every host's status and pending triggers. Its limit was not measured. | A ledger for each shard |
| 6. Disks | 18.7 kB a trace is 7 GB/s. | Sixty store nodes |

Until relays exist, a fleet of this size should be several clusters, split where few requests cross.

## Earlier

Up to 0.3.0 a roll call went only to the hosts of the service that a call named. That took a blind storm from 485 MB/s a coordinator to 19. It could not see a mirror to another service, and [the proof](the-proof.md) removed it.
