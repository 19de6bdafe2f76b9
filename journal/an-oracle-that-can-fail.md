# An oracle that can fail

**Problem.** Version 0.3.0 passed 130,000 simulator seeds in a row, and real processes still gave false `complete`s. The
oracle had been written beside the product, and each time that a seed failed for something that no message could tell
the coordinator, the oracle gained an excuse ([the list](simulator.md#where-the-oracle-gave-way)). It also asked too little
of gaps. With every `crashed`, `evicted` and `unreachable` relabelled `unanswered`, 500 of 500 seeds passed, and a host's
first eviction switched off its pin and late-work checks for the rest of the run.

The oracle was rewritten from the promises alone, before the new proof existed, and was first run on the old one.

## What replaced each excuse

| was | is |
| --- | --- |
| Seven rules that let a verdict pass over a visit | Three: the host is not in the roster, a stock SDK has never contacted its agent, or the visit began after the revision's stated time. |
| A missing visit's host had to be named only if it could have been asked | It must always be named. |
| A verdict covered what began before the trigger | It covers what began before `as_of`. Since an early `as_of` or a short watch would be a new excuse, both are checked. |
| `unanswered` was always true, and `crashed` or `evicted` was true of a host that had ever lost anything | A reason must hold for this request on that host, and a cause within the request's life. |
| A host that had ever evicted was not checked | The run records how far each pool has evicted, and when. A visit younger than that is owed. |
| Needless gaps were checked in runs with no fault | Every gap must be true in every run, which leaves no room for a needless one. |
| Late work was owed for 30 s, and under faults only if the last revision said `complete` | It is owed for the whole stated watch, under any faults. |
| 10 s to store, or 20 s in a run that lost packets | 7.3 s to seal and 8.5 s to store, or 10 s after a failover. A wait that can bring no span fails too. |
| The ledger's `stored` could be short under faults | It must equal the store's count. |

One truth comes from the product: the pool's own figure for how far it has evicted. The alternative was to count the bytes fed to
each pool and assume that the last half of it is kept. That was not built, since it would excuse the older half of every pool.

The workload gained the cases that real processes had shown: a mirror to a service with another name, refused connections,
redeliveries up to 55 s late, hosts that join late or leave, boot clocks that differ and wrap, and slow nodes.

## What it found in 0.3.0's logic

Seeds from 3,000,000. A seed counts once for each check that it fails. That version states no times and no causes, so
`as_of` was taken to be the trigger, the watch 60 s, and any true cause was accepted.

| check | plain, of 5,000 | harsh, of 1,000 | stalling, of 1,000 | slow, of 500 |
| --- | --- | --- | --- | --- |
| any | 2,202 | 706 | 236 | 240 |
| `FalseComplete` | 101 | 11 | 1 | 26 |
| `HostNotNamed` | 94 | 39 | 8 | 7 |
| `WrongReason` | 143 | 68 | 19 | 29 |
| `NeedlessGap` | 1,211 | 206 | 106 | 156 |
| `NeedlessWait` | 618 | 62 | 26 | 55 |
| `LateWorkLost` | 405 | 98 | 18 | 28 |
| `PinnedLate` | 58 | 5 | 1 | 37 |
| `StoredLate` | 30 | 5 | 96 | 42 |
| `StoredUncounted` | 469 | 558 | 6 | 11 |

Twenty failing seeds were read, to see that they fail for the right reason. Most were known faults: a mirrored copy on another
service missing from a `complete` trace, `crashed` for a host that never served the request, `unanswered` for a refused connection
and for a host that had lost the visit, a wait of 2.5 s for an outside parent in a fleet with no exporter, and a late joiner's
visit that no revision brought. Slow seeds include a pin that came late in 21 of 500, against 2 of 5,000 plain ones.

With the same relabelling as before, `WrongReason` fails 177 of 500 seeds, against 16 without it.

## What it found in the new proof

On its first run, 239 of 1,500 plain seeds failed, 134 of them for the ledger's count. The kernel had been written to
be sound, and most faults were in what feeds it or explains it.

| kind | cause |
| --- | --- |
| false `complete` | A coordinator woke from a pause with an old roll call, built on another's later revision, and cleared a silent host by that old answer. It took 18,000 fresh seeds, and the model check had passed. |
| host not listed | A host claimed a trace at a roll call, then evicted and forgot it before the ask. Its empty piece passed for "all sent". |
| host not listed | A paused host took a queued release as proof that its eviction was stored. |
| wrong reason | A lead kept one crumb, so a forged one hid the true one. Crumbs that came before the roster were dropped. A known eviction became a mere doubt in the next revision. |
| needless gap | Any stripped trail made the request undated, which looks back 60 s. A request was dated by its pool block, up to 1 s early. |
| needless `running` | A forged crumb, a seal that lost its race, or records that turned up after the deadline. |
| wrong time | A later revision stated a time before its trigger, and a coordinator that had never reached the store stated zero. |
| late work | The watch died with its coordinator. A table of watches overflowed after the revision had promised 60 s. |

### The last look

For the overflowing table, the coordinator now repeats each round once, as its watch ends, to the hosts that have not vouched
for their table in the last second. The first version pinned whatever the host held of the round. By then the host had also
forgotten that those traces were stored, so it offered them all again: 256 of 8,000 seeds ended with pins left. It now pins only
what came after the round. `LateWorkLost` fell from 68 to 2 in the same 8,000 seeds, but that counts three changes together: this one, the inherited watch,
and the oracle's allowance below.

### A slow coordinator

A coordinator on a narrow link calls its busiest hosts unreachable, since their answers queue behind their own spans.
Doubling the patience while it is congested helped. Also scaling the patience by the round trip that half of the arriving bytes wait
behind did not: 54 and 53 of 2,000 slow seeds failed without and with it, so it was dropped. The guess is that a single busy host
on the coordinator's narrow link looks just like a slow host.

## Where this oracle was wrong

| it demanded | why it may not |
| --- | --- |
| A visit for a reply whose trail was stripped | Such a reply cannot be told from an outside API's. The visit is still covered if it is in scope. |
| A gap for a visit lost before its host first joined, or for a caller outside the roster | That is the first limit of scope. |
| `unverified`, not `unreachable`, for a dialled host that had left | The host was dialled, and is unreachable. |
| No lookback where the entry is present but some caller is not | The callee then looks like a second entry. |
| That a 64 MiB pool never evicts | The heaviest seeds fill it. |
| A first revision in time when there is nothing to store and a silent host may have it all | The trigger stays pending, by design. |
| That a coordinator which was not listening knows what a departed host held | Only the time of leaving is stored. |
| Late work that an overflowed host evicted before the watch ended | Nothing had told the host to keep it. This is a real limit of a pool that is too small. The excuse [went later](the-last-wrong-answers.md#a-full-table-of-watches). |
