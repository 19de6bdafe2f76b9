# An exact ledger

## The problem

In 0.3.0 each origin counted its triggers' outcomes, and the store summed the origins' reports. An origin cannot know an outcome for sure:

- It dies before the release, or between the release and its next status. Ten requests were flagged, their host rebooted, all ten were
  stored, and the ledger said stored 0, refused 10. Killing one host in the lab left 597 stored for 600 traces.
- One coordinator refuses it while another trigger, or another coordinator, stores the trace.

The simulator's `stored` was short of its store's count in 174 of 2,000 seeds.

## Options

Only the last was built. The others were dropped on paper, each for a fault that it cannot survive.

| Option | Why not |
| --- | --- |
| Coordinators report their commits | A coordinator can die between the commit and its report. |
| Origins remember refusals, and correct them at a later release | It needs the origin alive and reached, which is the case that was failing. |
| Count commits, and derive `refused` by subtraction | Counts cannot say which trigger was stored. One that fired after the last report and was stored would hide a pending one that was lost. |
| Each shard keeps counts in its own state | A shard's snapshot stands for its expired entries, and its index is rebuilt from the log, so the counts would be needed at two positions. |
| Refusals are written to the trace's shard | It is exact without a window, but puts an index write for each refusal on disks that are overloaded or full. [Adopted later](#refusals-moved-to-the-shards). |
| Match commits with the refusals that every node keeps for lookups | Those are sent once without acknowledgement, and two leaders could each overturn the same one. |
| **The fleet's leader follows each shard's log** | Chosen. |

## The design

A first revision names its trigger in the pack's directory. Four times a second the fleet's leader asks each shard for the first revisions after a
position, and commits their counts together with the new position. That entry applies only to the position that it was made from, so a change of leader
neither repeats nor skips a commit. Shards keep no new state.

A status names its pending triggers, and its refusals until the store has acknowledged them. The agent keeps those in its journal, so neither a dead
coordinator nor a killed agent loses the IDs. Each new refusal is looked up in its shard once, and each new commit is looked up among the refusals, so
their order does not matter. The pending triggers of a lost or expired pool enter the same table.

`merged` is what remains: the triggers whose trace is stored, less the commits. A commit that names a trigger which no status has counted adds to `fired`.
Old logs keep their own sync format, and the counts that origins had reported by the upgrade are carried over.

## Results

With the first check and a new one, that no origin counts more refusals than it has triggers without a trace, no ledger check fails in 2,000 plain, 400 harsh, 200
slow and 200 stalling seeds. Both lists of IDs are needed: statuses that name no refusals fail 2 of 150 seeds, and statuses that name no pending triggers
fail 3 of 500 plain and 42 of 500 harsh ones.

In the lab, with a coordinator paused and `--max-traces 300`, 13,561 of 18,000 flagged traces were refused, and the ledger's `stored` was the other 4,439.

The cost of one second of a storm, with 2,000 hosts and 76,000 commits, was measured on the fleet's state alone, in the dev profile on a busy machine.
It leaves out Raft, the network and the shards' lookups, and takes one snapshot a second.

| Beside the commits | Log | Snapshot | CPU on the leader | Memory |
| --- | --- | --- | --- | --- |
| 76,000 triggers pending | 2.1 MB | 2.0 MB | 35 ms | 28 MB |
| 76,000 refused, table in two B-trees (2 million rows) | 1.9 MB | 4.1 MB | 770 ms | 338 MB |
| 76,000 refused, table as a queue with a hash index (1.8 million) | 1.9 MB | 2.8 MB | 90 ms | 280 MB |

I had guessed a tenth of a core for the B-trees. They took three quarters of one, under the lock that every sync needs, and were replaced in the commit
"Keep refusals in a queue with a hash index".

## Refusals moved to the shards

That table held the latest 1.8 million refusals, 24 s of a storm that is refused whole, and only 65,536 after a restart. On-call who triggered a refused
trace a minute later left it counted as refused for good. No window is enough, since a quiet host holds a piece for hours.

| Option | Why not |
| --- | --- |
| Rows of 30 bytes instead of 155 | The window is five times as long, and a restart still empties it. |
| The origin announces a refusal again when its piece is collected | It needs the origin's pool, and a second record of which refusals were already overturned. |
| Each replica of the fleet's group spills old rows to a file | A snapshot does not carry the file, so a rebuilt replica has none. |
| **The shard keeps them in its log and index** | Chosen. Replication, rebuilding and retention need nothing new. |

The question that looked a refusal up in its shard now also files it there, unless the trace is stored. Filing takes the same claim on the trace as a seal,
so each refusal is either after the first revision and overturned by the question, or before it and overturned by the commit. A filed refusal carries its
number in the fleet's queue, so a question that is asked twice counts nothing twice. The fleet keeps only the rows that a shard has yet to take.

The first objection to this design was its cost, and that was not measured. It is one small commit for each shard and round while there are refusals, an index
write for each refusal, and one more index lookup for each stored trace, on its shard's leader.

## What is left

- A `lane_full` trigger cannot be overturned. The application had no room to write its trace ID, and may not wait for any. A larger or denser lane only moves that point.
- While a shard has no leader or no room at all, 1.8 million refusals can wait for it, or 65,536 on a replica that has restarted. A status names 16,384 pending
  triggers, and as many refusals of each class. Past these, `stored` is still exact.
- A commit is missed if the fleet's group has no leader for longer than retention. Holding back expiry for it would keep data past its time.

## Refusals wait on their hosts

The first full-size run read 4,612 refused traces as `unknown`, probably because the fleet's queue had dropped their IDs while a shard was slow. A longer queue only moves that point, and costs 155 bytes a row on three nodes.
Each host can already keep 600,000 refusals of each class until they are acknowledged. So once the queue is a quarter full, coordinators pass statuses on without their refusals, and the hosts repeat them.
The price is that one shard with no leader delays the naming of every shard's refusals, [once its own fill that quarter](bugs/a-leaderless-shard-held-every-refusal.md). A lookup says meanwhile that some refusals have no name, and the counts are never delayed.

## A pending trigger is named once

The wait for a first export keeps a trigger pending for six statuses, and each named its trace again. By arithmetic the full storm put 900,000 of them, or 19 MB, into the fleet's log each second.
The store now tells each pool below which sequence number it has them all, and a status gives those as steps of about one byte. That leaves about 4 MB/s. The gain in CPU was not measured by itself.

Naming a trigger only in its first status would need no reply, but a status that dies with its coordinator would lose the ID. Stripping the lists on the fleet's leader would save the log and not the way there.
With the reply, a store that lacks a trigger, as after a restore, lowers the number, and the next status names it again.

## Three losses that stayed in `stored`

`lost` was short in three cases. Each now ends in the recount that a cut already used.

| Case | Why it was missed | Fix |
| --- | --- | --- |
| A head whose body another shard has lost | The head's own log loses nothing. In the test, 35 of 40 traces read `maybe_lost`, and the ledger never reached that number. | Each survey names the shard's void positions, and a new one has its stretch counted again. |
| A lone node's shard is rolled back by itself | It leads the same term again. That showed only if the ledger looked before the shard had passed the old position. | The ledger keeps the date of the last counted entry, and the shard compares it. |
| Traces from before cluster version 11 | No stretch covered them. | The first survey of version 12 has the shard count that part of its log, in 16 stretches. |

A checksum of the voids would keep the survey small, but every change would then recount the whole log. One stretch for the old log would overcount what expires during its recount.
What a shard loses before that recount has reached it cannot be counted, since nothing else holds its numbers. The third case has only a unit test.
