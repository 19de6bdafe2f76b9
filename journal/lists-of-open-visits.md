# A death fires for visits whose Begin the pool lacks

**The problem.** An agent knew a visit only by its records. A death fired nothing for a quiet visit whose Begin had gone to a lost pool or been dropped by a full ring, nor for one that found the table of visits full and was then evicted.
Two known issues' tests showed both.

| Design | Covers | Verdict |
| --- | --- | --- |
| The SDK's upkeep thread announces its open visits again | A lost pool or folder, a dropped Begin | Rejected. It needs the same bookkeeping on the request thread as a table. It misses a process that dies while its ring is full or no agent runs, which is when Begins are dropped. A 0.5.0 agent would call the new record corrupt. |
| The agent writes its table to a file once a second | A lost pool, for every SDK | Rejected. An End that only the lost pool had would leave a success in the file, and a later exit would store it as a crash. |
| **A table in the ring, which the agent reads at the death** | A lost pool or folder, a dropped Begin | Chosen for Rust. |
| **The agent logs a spool's Begins and Ends beside it, before each commit** | A lost pool | Chosen for the plug-ins, since it needs nothing of them. It can go when they move onto the Rust SDK. |
| **A count of each process's open visits, in the journal** | Any number | Chosen. What no table names is counted as refused, so it is never silent. |

**The request thread.** Finding a free slot for each visit would cost an atomic operation on a shared line. Visits' allocations are recycled already, so each keeps its slot for life, and a visit costs five plain stores to one line.
Slots take separate cache lines until half are in use. Spare allocations hold slots too, so after a burst of over 8,192 visits some later ones have none, and are known only by their records, as before.

In the `record` benchmark, five alternating runs on a machine with a load of over 100 gave medians of 430 to 475 ns a visit before and 420 to 649 after, which is only noise.
The fastest runs were 315 ns before and 320 after on one thread, and 313 and 316 on two. Three earlier pairs gave 291 and 286. So it costs about 5 ns at most, and has yet to be timed on a quiet machine.

**No new ring format.** The table takes one of the 43 small chunks, which is 0.8% of the ring. A 0.5.0 agent sees a chunk that is never written. A 0.5.0 application writes records there, which fail the slots' checksum. So either side can be upgraded first.

**A side effect.** A listed visit is known to be open, so it fires `crash` and gets its mark even if its process has dropped records. It used to fire `outcome_lost`.

**What the count must not do** is call a clean exit a loss. It is lowered by every dropped record, an End is credited to the process that began the visit (a replaced ring has a new number), a repeated Begin counts once, and an older copy of the pool drops its counts.

**What is left.** A plug-in's list is lost with the folder, and is emptied when its spool drops lines. An application on the 0.5.0 Rust SDK has no list. Their visits fire only if they have recorded a span since.
A visit with no Begin still fires no `still_open`: the span that marks a stream would be lost with it, and every WebSocket would look hung. It fires `slow` when it ends.
