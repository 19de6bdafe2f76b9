# A link carries a fingerprint once

## The problem

[At full size](full-size-runs.md) a coordinator's machine could send about 415 MB/s. A healthy one sent 190. After a zone's loss, and in twice the storm, all sat at the limit, and commits took seconds.
A fingerprint costs 8 kB at 2,000 hosts, and a trace that queued paid that for its hold, for each renewal, for its roll call, and again if its walk took over 700 ms.

`backtrail-sim cost --hosts 2000 --coordinators 1 --traces-per-s 12500 --routes direct` counts a healthy trace's bytes to hosts:

| rounds | asks | releases | other messages | frames and TLS records, computed |
| --- | --- | --- | --- | --- |
| 8,265 | 663 | 377 | 3 | about 70 |

So only the rounds matter. Halving the asks and releases would save 3% of a trace's 15 kB, and was not tried.

## Options

| option | verdict |
| --- | --- |
| The hold is the roll call | Not built. Hits would need tickets, and tallies would have to outlast the queue. A trace that is then refused would use each host's table of watches. A second roll call would cost what it did. |
| A round names an earlier round, and hosts answer from their watches | Not built. A held trace has no watch. |
| **Compress the link: both ends keep its last seconds of fingerprints, and a repeat is sent as its position** | Built. |

The agent restores each call exactly before it acts. So holds, pins, watches, evictions and the proof are as they were, and the model check needed no change.
The coordinator notes which positions each link has carried. A new link, or one that has skipped a round, gets a batch whole if that batch refers to anything it lacks.
An agent that cannot restore a call ends the link and does not answer. The simulator asserts that this never happens.

Positions are sent as steps in the Elias gamma code. A queue gives up its traces nearly in the order of their holds, and a run then takes one bit each, where Elias-Fano would take about six.

## What it gains

| bits for each trace, in a round of 3,000 with 60,000 held | before | now, as the unit test bounds it |
| --- | --- | --- |
| The first hold or roll call | 31 | 31 |
| A renewal of one round's holds | 31 | under 2 |
| A roll call for every second held trace | 31 | under 3 |
| A roll call for traces from all over the queue | 31 | under 8 |

Standing traces took 40 bits to a host that was behind or had no room to watch, and are now sent in the same way.
By arithmetic a trace with a hold, a renewal and two roll calls falls from 31 kB of fingerprints to about 10. **A trace that is held and then refused still costs its 8 kB.**

In the simulator, with 12 hosts and this change alone switched on and off:

| | before | now |
| --- | --- | --- |
| A coordinator that is short of CPU, offered 700 traces/s for 12 s: fingerprints sent whole, for each trace and host | 1.70 | 1.00 |
| Its bits of rounds for each trace and host, with their headers | 66 | 45 |
| The same bits when healthy, at 300 traces/s, where headers are most of them | 160 | 170 |

A round's header grows by 5 to 10 bytes, which at full size is 0.1%. By arithmetic an agent keeps 3 MB more in a storm, and at most 5 MB for each link besides its last round.
It also sorts each batch that has repeats. **Neither end's CPU was measured.**

## A second cliff: last looks

I found this by reading. A host's table of watches has room for 95,000 fingerprints a second, and all hosts' tables fill at the same moment. One declined round voided a host's word for all its watches, for 66 s.
Every round whose watch ended in that time then went to the whole fleet again, with no budget. An heir would have sent 25,000 a second at 10 kB each.

A host now also says whether it has kept the watches that it accepted, and only a declined round gets a last look. An heir does not know which rounds were declined, so it is told when the last one was.

With 4 MiB pools and 200 traces/s for 140 s, the simulator's fingerprints for each trace and host fell from 3.58 to 2.90. The rest are looks at declined rounds, which are held to 8 MB/s apart from the last.

That also mended a loss. An heir skipped its last look if the host had declined nothing in the last 66 s, though it had declined that very round before. Late work on it was then never found.

## Fewer bits: not built

A host records 9,300 visits a second. It holds 560,000 traces, remembers evicting 2 million, and records 610,000 more during a watch. Any of those can match a fingerprint falsely. Computed:

| bits | kB for a trace at 2,000 hosts | false matches for a trace: 2,000 hosts; 10,000 | a second, in their storms |
| --- | --- | --- | --- |
| 40, as now | 7.7 | 0.006; 0.029 | 430; 11,000 |
| 36 | 6.7 | 0.09; 0.46 | 6,900; 170,000 |
| 32 | 5.7 | 1.5; 7.4 | 110,000; 2.8 million |

A match with an evicted trace costs an ask and an empty piece. The other 37% also pin an unflagged trace for half a minute, and offer it six times, each of which can cost a read of the store.
At 36 bits that is up to 15,000 reads a second, to save 7% of the link. So the length stays.

Shorter fingerprints need a cheap denial: the host sends its 40 bits, and the coordinator says at once that they are not the trace's. That changes the stored table of watches, and what a host does while its coordinator is dead.

The code is within 0.6 bits of the least possible for a sorted batch, so a Rice code would save under 1% of the link. Rounds half as often would save one bit, and take 200 ms from the pins' 2 s.
[Notes](notes.md) remain the one large saving for a healthy trace.

**A false match cost more than work.** A host pinned only the newest trace with a fingerprint. For about one trace in 200,000, one of its hosts holds two, and a hold could pin the wrong one. A host now pins both.

## A wrong guess

I expected pure compression to leave every seed as it was. But the longer header moved slow seed 9 into a known issue: a question queued for over a second on the coordinator's narrow link, and the seal called that host unreachable.
Of 300 other slow seeds none failed, with or without compression. Outside a storm, a coordinator with a weight under 25 now waits a second longer for such a host. The known issue's own seeds still show it.

My first threshold was 50, and with it 44 of 10,600 fresh seeds failed: 2,000 of each mode, and 600 with `--watching`. None gave a false `complete`, lost late work or failed to restore a call.
Three were late seals that this wait had caused, since stalled hosts can halve a healthy coordinator's weight. Another 34 also fail in a slightly earlier build with the compression and the new last looks switched off.
The other seven are slow seeds, which move with every change to the bytes.

## Fewer packets: not built

In the next full-size run no link reached 415 MB/s, though that run had many other changes and stored less. Its tunnel was then short of CPU, at 39,000 packets a second outward.
A link already gets at most one frame in 100 ms, which makes 20,000 of those. A beat of 200 ms would halve them, but each step of a walk takes a beat. More walks would then pass 700 ms and need a second roll call, and pins would be later.
