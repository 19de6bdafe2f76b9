# Revising a moved trace

## The problem

The first bucket treated a moved trace as expired for every write. That had four results:

- A coordinator found no prior, and dropped late work that had no trigger. With `--move-after 1s`, the lab's `outliving-horizon` never stored 20 traces' spans.
- A new trigger began a second history, a *sequel*, which searches and the ledger counted again.
- Any trace might be a sequel, so every read needed the shelf. A lost manifest gave 503 for new traces too.
- A refusal's card had only its reason, so the ledger could not overturn it.

## The rule

**A trace has one history, wherever its seals lie.** The leader serves a prior from the part, and takes a seal only if its base counts the moved seals. At its next move the trace is
repacked whole, and its former part omits it. So a trace whose first seal is in the log has nothing in the bucket, and needs no shelf. Refusals follow the same rule: a trace's last record of them includes the earlier ones.

| Option | Verdict |
| --- | --- |
| Copy the trace back into the log | Rulings and page tokens go by each seal's position and date, so the copy would need a second kind of both. |
| Put its card back in the index | It needs a new log entry, and keys that point into a part which may be trimmed or expire. |
| Keep sequels, and hide the earlier stay from searches | It ends the double count, but late work still has no proof to build on. |
| Count the moved seals by the index's old keys | A rebuilt replica has only each trace's first key, and a restored one has none. |
| Count them in the guide | No write would ask the bucket. But a new trace with a moved one's 64-bit fingerprint would conflict for ever. |
| **Read the card** | Chosen. Only a seal whose fingerprint is on the shelf asks the bucket. |

Such a seal shares its pack with fresh traces, so it waits 250 ms at most and then gets `Conflict`. Its coordinator asks for the prior, which is retried alone. The download goes on meanwhile, so a slow bucket is enough.

The search index must not wait for the bucket either. A later seal's row therefore passes every term, and its segment is skipped for none until it moves. A part records its last position, which tells such a row from one that moved along with its trace.

With this, `outliving-horizon` and `queues` pass with `--move-after 1s --move-once-quiet-for 0s`. The two quiet minutes stay, since an heir finds its watches only in the log.

## What is left

- A leader with no shelf goes by its index. If that lacks the old key too, it cannot tell a moved trace from a new one. Refusing both would stop fresh traces, so it takes the seal, and readers join that sequel as before. It is counted twice, and reads as revision 1 until the shelf is back, which is a known issue.
- While the bucket is away, a shard's ledger waits at a commit whose trace has a moved refusal, and at any commit if its leader has no shelf. If that object or the shelf is lost, the ledger goes on and the refusal stands.
- A refusal can be overturned twice if its trace expires first, in a class with a shorter retention, and the ID is stored again.
- A move waits for the cards and blocks of each trace that moves again. If that older part is lost, the shard's moves stop until it is back or has expired.
- A seal that commits in the last hour of a part's retention expires with that part, even if it raises the class.
- A kept trace's later seal can leave the log unmoved, if moves stop for a whole retention on a rebuilt replica. The trace then says that it may have lost a revision. No test covers that.
- The model still has sequels. It checks the four steps of a move, which have not changed, and not the omission from a former part.

## Figures

**A part now keeps the skeletons,** since a coordinator cannot close a gap without one. In the lab's storm at 900 traces/s with one seed, and about 300 traces to a part, a trace took 4,084 B before and takes 4,758 B.
The archive's test, whose skeletons are made up, gives 4,350 and 4,658 B. The target of 4,000 is missed by more than before.
Keeping them only for traces with a gap would save most of that, but late work on a `complete` trace would then get a gap that it does not get in the log. Blocks of 250 traces save 230 B, and higher levels of zstd were not tried.

**The storm,** 25 s at 25,000 traces/s on a quiet machine of 32 cores, with a folder as the bucket. Three rounds, each in this order. Every trace of all nine runs was `complete` in 10 s.

| | p99, ms | Store nodes' cores | Their memory, GiB |
| --- | --- | --- | --- |
| No bucket | 6,383; 6,255; 6,504 | 2.44; 1.55; 1.49 | 4.2 to 4.5 |
| A bucket, with nothing due | 6,371; 6,260; 6,238 | 2.85; 2.11; 1.95 | 4.6 to 4.7 |
| Moving all the while, with `--move-after 8s` | 6,293; **7,407**; 6,406 | 5.13; 4.83; 4.83 | 7.9 to 8.3 |

The run in bold failed the gate of 6,900 ms. That row is no default: the storm was all that its log had seen, so moving did not give way. It moved 1.0 to 1.3 GB of about 2.7.
The second row's half a core is probably the lab's polls, each of which asked every shard for a barrier and for its moved traces. A replica now answers a poll alone unless its shelf has the trace. That came after these runs, and was not timed.

**A rebuild.** In the lab's `store-disk-lost`, an idle node of three copied about 4.0 GB and was ready after 9.1 s, and had its search index after about 15 s. That is one run, over loopback, with 825,000 traces.
At 16,500 traces/s on twelve nodes, a node's 70 minutes of log hold 17 million traces: about 5 minutes, computed. It must also copy the key of every moved trace, and that was not measured. After 72 h it has a billion, so the 15 minutes are not shown.

**Reading,** from `time_a_read_and_a_search_for_a_rare_value_with_30_ms_a_request`, three times with a cold cache. A read by ID took 72 to 74 ms. A search of 341 parts took 263 to 265 ms, in eight rounds, so a shard goes through about 1,900 parts a second.
Thirty days of errors are 4,320 parts on a shard that moves every ten minutes, and take 2.3 s. At the default rate a shard moves every 20 s, and they take about 67 s, against a target of 5. Both are computed.

## Tests that were weak

- The flipped bits skipped a part's trailer, and that hid a bug. The copy of the guide had no checksum, so one flipped bit in a part that no shelf names made an erasure pass it over and report success. The copy now has a checksum, and an object with no readable trailer must fit its name.
- The mock bucket now records every write and deletion, and the trials must change nothing but their own objects. The count of a read's requests includes heads and records.
- The harness now has the default two quiet minutes, which go by the store's clock. Only the wait after an outage is shorter, since that is real time.

## Wrong guesses

- I let the ledger go on without any shelf that was unread. A reviewer saw that a slow bucket was then enough to leave a refusal standing.
- I expected a bucket with nothing to move to cost nothing.
- I expected the skeletons to cost the 300 B of the archive's test. Real ones cost 670.
