# Notes, against the single roll call

## The problem

[One roll call](one-roll-call.md) still costs hosts × traces. At 2,000 hosts that is 7.7 of a trace's 34 kB. In a full-size run's profile, an eighth of one machine of hosts went to the tables that roll calls fill and that every visit probes.
At 10,000 hosts the fingerprints would [outweigh all else](ten-thousand-hosts.md). A *note* turns that round: a host sends the fingerprint of each trace that it records, and is asked only about those. Notes cost visits, flagged or not.

This entry records the first version, which was off by default and served only traces whose ID an SDK made at the root. [Notes now serve every trace](notes-for-every-trace.md).

## Options

| option | verdict |
| --- | --- |
| Index all that hosts remember, and have each host replay that when it is first followed | Not built. A probe took 2.9 GB a coordinator for 180 s, and 29 µs a look-up. The replay is 16 GB in all, so it cannot start with a storm, and each change of weights replays part of it again. |
| Index a few seconds, and keep a Bloom filter of older traces | Not built. It would serve IDs from outside too, for 56 MB. But it needs the same replay, or notes at all times, and a quiet host remembers for longer than any filter. |
| **Index 10 s, and narrow only a trace that is known to be younger** | Kept. It needs no replay to begin, so it can begin with a storm. Whatever it cannot serve goes to every host, as before. |
| Also narrow a root whose ID the application chose | Rejected. Two requests can share such an ID, and the roll call finds the earlier one. |
| Let notes answer for a host, and send it no round | Not built. The answer also tells of losses and stock SDKs, so the proof would change. |
| An heir sends every host the dead coordinator's fingerprints | Rejected: 8 GB from one node, just as it takes on more traces. |
| **An heir asks each host every second for the notes of the dead one's slots** | Kept. It begins at a time in the host's cursor, and the agent keeps no state for it. |

The agent reads notes from its pool's index when a link is answered, so recording does no work for them. That index has only keyed hashes, so 14 bits of the hash are now the trace's slot, and coordinators own whole slots.

## The counterexamples

| case | what happens | what checks it |
| --- | --- | --- |
| A coordinator dies with its index | New owners call the roll for about 3 s, and the heir recalls notes. | The simulator's `no-recall` |
| A weight, a busy owner or a manual trigger puts a trace elsewhere | It goes to every host. | The model's `UnfollowedSlotIsNarrowed` and `OlderTraceIsNarrowed` |
| A client repeats an ID from outside | The same | `UndatedTraceIsNarrowed` |
| The index runs short of memory | The same, for traces as old as the dropped notes | `IndexHidesItsDrop` |
| A waiting trace needs its pins | Holds go to every host, as before. | The simulator's `PinnedLate` |
| Overload delays notes | A late note is a hit in the answer that follows it, and causes no broadcast. | `LateNoteIsNoHit` |
| A link loses notes | The next link notes all since the last answer. | `NewLinkReplaysNothing`, and `no-replay-of-notes` |
| A visit is evicted, or forgotten, before its pin | An `evicted` gap, or a doubt | `ForgottenNoteIsUntold`, and a scripted test |
| A stock span is exported after the watch | A host with a stock SDK is sent every trace, and those of the last minute when it gets one. | A scripted test only |
| A host leaves with late work | A gap, or a doubt if its goodbye was not heard | Scripted tests only |

**The model check found one more**, after 10,500 seeds had shown no such failure. I counted a note that came during a round as a hit. But a real hit pins, and a note does not. In eight moves the host answers, evicts the visit,
forgets it and sends an empty piece, and no gap names it. Waiting for a second answer would have put a round trip on nearly every round of a storm. Instead a followed host now reports each advance of
what it has forgotten ahead of its next piece, and the coordinator amends its answers. `NoteCountsAsPin` plants the bug.

**The simulator hardly tested the watch.** Its requests end early, so no later round lets a host vouch, and a last look made up for any missed note. A planted bug that went unnoticed showed this. `--watching` plays 90 s of requests.
Of 1,800 such seeds 7 fail, all with an untrue gap, and all 7 fail without notes too. Two are the known gap for a first export. In four, such as 141 and 720000232, a trace with an unmarked ID, in a seed with parents from outside, doubts a host
for a loss that the oracle thinks too old; shorter seeds could not show that. In 720001097 a whole trace is said to lack a caller. [The oracle was wrong in the four](bugs/an-outside-parent-that-may-be-inside.md), and the fifth is a known issue.

## Why they are off

I made `auto` the default once every checker passed. A review then found a false `complete` that none of them could. I had taken a marked ID to mean that its root had made it, and the model and the simulator assume the same.
But a retry can begin a second root under its first request's ID. If only the retry is flagged, it dates the trace, and the first request's hosts are not asked. The roll call finds them.

[That is fixed](bugs/what-notes-overlooked.md): a root's visit ID now shows that it made the trace's ID. Notes stay off because they have not run on over 500 real hosts.
The same review found that a goodbye was not preceded by the host's last notes, and that a restarted agent forgot that it had been followed.

## Measurements

`backtrail-lab run storm-unthinned --hosts 200 --rps 150000 --seconds 20 --marked-ids`, with TLS, one coordinator and `--notes never` or `always`, alternately on a quiet machine of 32 cores.
Each host has its real 9,000 visits a second, and the coordinator 60% of its real notes. But a host gets a tenth of its real fingerprints, so this shows what notes cost and little of what they save.
Each cell has the roll call, then notes. Cores and memory are of seconds 11 to 18.

| flagged | agents' cores | coordinators' cores | their deciding thread | MB/s on agents' links | coordinators' MiB | slowest pin, ms | `complete` in 10 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.1% | 6.14; 5.66 | 0.46; 0.58 | 0.08; 0.17 | 2.1; 13.1 | 86; 327 | 446; 301 | All; all |
| 1.1% | 6.62; 6.26 | 0.84; 0.91 | 0.11; 0.18 | 15.4; 24.9 | 256; 514 | 299; 305 | All; all |
| 5% | 11.70; 8.19 | 2.26; 2.24 | 0.33; 0.37 | 62.0; 69.2 | 1,438; 1,157 | 1,612; 512 | 71%; all |
| 5% | 8.74; 7.87 | 2.16; 2.16 | 0.21; 0.32 | 64.7; 69.5 | 860; 1,124 | 353; 303 | All; all |
| 5% | 7.95; 7.51 | 1.93; 2.09 | 0.14; 0.28 | 64.4; 69.9 | 813; 1,109 | 303; 259 | All; all |
| 5%, one of two coordinators killed | 8.62; 8.22 | 2.66; 2.73 | 0.17; 0.28 | 72.8; 80.5 | 1,108; 1,283 | 1,088; 1,141 | All; all |

The 71% was the fresh machine's first run: its player fell 3.5 s behind, rings overflowed and 721 gaps were untrue. No other run had a violation. The agents' column is 0.4 cores lower with notes
even at 0.1%, where there is nothing to save. I found no cause for that, and use none of it.

So an agent was measured apart, at its real rate: `cargo bench -p backtrail-agent --bench cost -- --seconds 45 --warm-up 2000000`. The four ran side by side on a crowded machine, three times, each on one link with no TLS.

| | % of a core | heap, MiB |
| --- | --- | --- |
| `--called 450`, its own traces alone | 2.38, 2.19, 1.96 | 91 |
| The same with `--notes` | 2.39, 2.25, 1.73 | 91 |
| `--called 16500`, as at 1.1% | 2.74, 2.50, 1.93 | 103 |
| `--called 75000`, as at 5% | 3.00, 2.72, 2.35 | 119 |

| one | bytes | agent | coordinator | from |
| --- | --- | --- | --- | --- |
| Fingerprint to a host | 3.9 | 70 ns (52 to 83) | Not measured again; 2 ns in 0.5.0 | The second table |
| Visit's notes | 6.1 | Within the noise, which is about 100 ns | 60 ns (40 to 76) | The deciding thread, without the disturbed run |
| Look-up | | | 1.6 µs in the index. All the work on rounds took 8.6 µs a trace. | A profile at 60 hosts |
| Link, for a second | At most 2.4 kB | Not measured again; 0.37 ms in 0.5.0 | Likewise 0.6 ms | The simulator at 2,000 and 10,000 hosts, for the bytes |

The first version took 84 ns for a visit's notes in that profile, and 65 of them in the table of watches, whose cache misses came in turn. A Bloom filter that is fetched ahead now stands before it. That change was not timed by itself.
A note is still twice the probe's 30 ns.

## Computed for 2,000 hosts

For finding hosts alone. Each cell gives MB/s, agents' cores and coordinators' cores.

| flagged | roll call | notes |
| --- | --- | --- |
| 0.1% | 14; 0.2; 0 | 110; about 0; 1.1 |
| 1.1% | 136; 2.3; 0.1 | 111; about 0; 1.1 |
| 5% | 580; 10.5; 0.3 | 115; about 0; 1.2 |

So a storm's trace should fall from 34 kB to about 28. The simulator, with one coordinator's real 2,000 links, 12,500 traces and 3 million notes a second, counts 13.2 kB of control for a trace without notes and 3.5 with them.
Its traces are named 1.4 times each, so it gains more.

Notes save about ten cores of the hosts and **add about one to collection**, all on the deciding threads, with about 400 MB on each coordinator. The two break even near 1%, so following begins at three fingerprints spared for each note.

With `--notes auto`, 500 real agents and a thinned storm of 5,000 traces/s, narrowing began after about 3.5 s and then took every trace. All were `complete` in 10 s in both of two runs.
In the first the machine was crowded: the player fell 3.7 s behind, 4 gaps for a first export were untrue, and the p99 missed its gate by 29 ms.

## What is left

- IDs from an ingress, or of an application's choosing, gain nothing. The lab's default IDs are such, so its figures show notes only with `--marked-ids`.
- A storm's first 4 s, and every hold, still cost the whole roll call. A network must bear that for a moment.
- Notes are indexed on the deciding thread, and take a fifth of it. The links' threads could sift them.
