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
