# A full ring names what it drops

## The problem

A ring only counted the records that it dropped. They could have been late work of any watched trace, so one drop gave every trace of the last 66 s an `evicted` doubt, which no ruling lifts.
Five rings overflowed in [the last healthy run at full size](where-the-time-goes.md). No work on late hosts could have made that run `complete`.

## Options

| option | verdict |
| --- | --- |
| Doubt only the traces of the moments of the drop | Rejected as unsound. A message that is delivered again during the overflow belongs to a trace of a minute before. |
| A Bloom filter of the dropped traces | Rejected. Roll calls carry keyed fingerprints, and an application has no key. Only coordinators could have tested the filter, and the agent could not have offered dropped late work. |
| Keep the IDs on the application's heap, as for refused triggers | Rejected. They would reach the agent after the count, and it could answer no roll call in between. They would also die with the process. |
| A larger ring file, or a second file | Rejected. An agent of 0.8.0 takes a file of another length for ruined, and would never remove a second file. |
| A log of IDs in the ring | Not built. A visit drops several records, so a log needs a cache against repeats, and a lock or holes for threads that are preempted. |
| **A hash set of IDs in one of the ring's chunks** | Kept. It needs no lock, and holds each trace once. An agent of 0.8.0 sees an unused chunk. |
| A new field in the answer | Not needed. The agent puts each trace in its table of evicted traces. Hits, alerts, looks, goodbyes and late offers already handle those, also on coordinators of 0.8.0. |

A writer adds the trace and then counts the drop. The agent reads the set only when that count has moved, so neither side does more work while nothing is dropped.

## What it gains

`backtrail-lab run ring-full --rps 3000` pauses one agent of 200 for 3.75 s in a storm of 15 s, until its ring overflows. The two builds ran alternately on 12 cores, both with the new SDK.

| | d851fbb3 | With named drops |
| --- | --- | --- |
| Traces on unharmed hosts that end with a doubt for lost records, of about 43,900 | 24,055; 24,270; 24,096 | 0; 0; 0 |
| The same traces, `complete` in 10 s | 45.2%; 44.7%; 45.1% | 100% in each run |
| Traces with an `evicted` gap | 464; 466; 395 | 424; 466; 435 |

The SDK of 0.8.0 beside the new agent passed that release's `ring-full`.

## What it costs

The set takes a 16th of the ring. A ring of 64 KiB held over 60 KiB of records, and now holds over 56. A default ring names about 100,000 traces between two drains.
A starved agent empties the set at each drain, so only a long pause fills it.

## The counterexamples

| case | what happens |
| --- | --- |
| Late work of a watched trace is dropped whole | The agent pins the trace as if the record had come, alerts, and offers it as `LateAndLost`. |
| The End of a visit that has outlived its watch is dropped | The same. `note_late_loss` had passed over such a pin. |
| The trace was evicted long before, and a look asks only for news | Each drop adds a new entry to the table. |
| The agent dies between reading the set and committing | The slots are emptied only after the pool's commit. |
| The agent restarts before a revision has told of the loss | The journal does not keep that duty, so the new agent reports its last drop as of any trace. |
| The dropped span has links | Its receipts would have been records of other traces, so the drop is unnamed. |
| The agent's table of evicted traces forgets a name | The host reports that as it does any forgetting, which doubts the traces that had begun by the drop. The default table has over a million entries. |
| The set is full, the ring is damaged, or the writer is of 0.8.0 | The drop is unnamed. |

## What went wrong

- **The simulator did not check dropped late work at all.** An agent that left it unpinned passed 300 `--harsh` seeds. The oracle now demands a gap for it, and that agent fails 4 of 12 seeds of the new `--overflowing`. The oracle also calls a doubt untrue if the drop was named and was of another trace.
- **A dropped trace seemed as old as the pool.** The evicted table dates an entry by the segment before it, which suits records that leave in order. That brought doubts for other hosts' old losses, in 16 of 400 seeds. Such entries are now undated.
- **A dead process's other visits passed for `running`.** Any drop made the agent doubt the Ends of all that process's visits, so they got no crash mark. The wide loss had hidden this by calling them `evicted`. Only the named traces' visits are now doubted.

## What is left

The spools of Go and Java name nothing, and neither does a span with links.
About 1% of `--overflowing` seeds list a needless doubt for another host's old unnamed drop, in a trace from outside that already has a true gap. Such a trace may be of any age. With naming turned off, 3 of 500 seeds show the same.
A CPU weight for the agent was not tried.
