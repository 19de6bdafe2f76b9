# An independent check of recorded histories

## The problem

The lab and the simulator passed, but their checkers were written beside the product and had been adjusted along with
it. One had just been given an excuse for an evicted host that no gap names. Most of the lab's scenarios inject one kind
of fault, at a fixed moment. A passing run said little about what nobody had thought of.

So [`checks/`](../checks/README.md) was written from the design and the documentation, by a model that had written none
of the product. It draws faults at random in several lanes at once, records what its clients see, and judges afterwards.

## Choices

| choice | instead of | why |
| --- | --- | --- |
| Record, then judge | Assert while running | A rule can be corrected and the same history judged again, and `show` gives a whole story for one trace. |
| Python, at 300 to 2,000 requests/s | More Rust in the lab, at storm rates | No shared types or parsers. Every finding below showed at these rates: they needed coincidences, not load. |
| A rule for each sentence of the docs | A general linearizability checker | A trace is a write-once register with a growing revision number, so real-time order is one comparison. The hard part is whether a gap is true, which no such tool knows. |
| A relay between the nodes | SIGSTOP alone | A node that is cut off still answers readers. That is how the stale `latest` first showed. |
| Print the machine's own stalls beside each finding | An untimed mode | Nothing is excused. On a shared machine the longest were 0.03 s for a CPU and 0.22 s for a sync, so lateness was the product's. |

## What it found

On 0d699d2, where every other test passed, the first run with a wiped agent failed.

| finding | needs | outcome |
| --- | --- | --- |
| The entry visit is missing, and the verdict is "nothing known to be missing" | A request that runs while its host has no pool, so that its trail names nobody | Fixed in fdebb8d, 438f0cf and ccff8d2. With the pool lost twice, in 77ff276. |
| A manual trigger is refused as `not_found`, though a host holds the trace | That host is restarting | Fixed in fdebb8d. The simulator had never checked that refusal; it does since 4f18ab0. |
| Stored after 10.2 to 11.6 s, on a machine with no stall | A consumer that begins just as the 7 s seal is due; or an owner that is paused during the export delay | Fixed in fdebb8d. Each had restarted a wait. |
| `evicted` for a host that had lost its pool | A delayed trigger on a wiped host | Fixed in fdebb8d and ccff8d2. |
| `crashed` for a callee that had not begun yet | A host wiped 3 s before the request, and a delayed coordinator | Fixed in ccff8d2. |
| `crashed` for a host that never served the request | A host that misses the roll call and comes back with a new pool | Fixed in 77ff276. |
| A trace lists a trigger from `api` that never fired | Coordinators killed while it is pending | Fixed in 77ff276. |
| `revision=latest` goes back from 2 to 1 | A store node that is cut off or has an old disk | Fixed in c8d9a77: it is a 503 without a quorum. A numbered read may still show too low a `latest_revision`, which the API now says. |
| One store node says `unknown` for ever where the others say `refused` | It was paused during the refusal | Fixed in 2c58f9e. |
| A stored trace never gets its late visit | Overload, and a further trigger of that trace that is refused | Fixed in ad9f784 and db06e1f: 15, then 5, then no traces on one seed. |
| `span_count` differs from the spans | A visit that outlives its pool | Too low before fdebb8d, and since then it can be too high. Documented. |
| `unverified` for a host that lost its pool 2.6 to 6.8 s before the request | Another host or the coordinator is delayed, which makes the trace seem older | Documented. It errs toward doubt. |
| `unanswered` beside a callee whose spans are all there | The callee's first record was lost | Documented. |

Nearly all of these need two things at once, and most need a pool to be lost while requests keep running on that host.

## The pass before the first release

In all, 124 runs checked 1,437,897 stored traces and 15.4 million reads through 3,967 faults. No acknowledged trace was
lost, changed or denied. No span was duplicated or foreign, no unflagged request was stored, no partial trace was called
complete, and the ledger always balanced.

The last of them were 28 runs. At 8de6e31, every profile ran on the fresh seed 30, and the three that had been open ran on
seed 20. After a change to the store's memory use, `store`, `stores`, `five-stores`, `store-cuts` and `everything` ran on
seed 31 at 7bea921. They checked 323,662 traces, 3.4 million reads and 467,555 pin probes through 1,017 faults.
Twenty-three found nothing, among them all five at 7bea921. These findings were left, and did not come back in the next pass:

| profile and seed | kind | finding | how often |
| --- | --- | --- | --- |
| `stores`, `five-stores` and `store-cuts` 30 | Wrong reason | Revision 1 lacks a visit, and calls its healthy host `unverified` as well as `unanswered`. It is not called complete, and revision 2 is whole. | The same request in each run: 3 of 31,211 traces |
| `cuts` 20 and 30 | Late | When a store node can send but not hear, `revision=latest` reads sent to healthy nodes in the first second get a 503 after 2.5 s. | 50 of 7,344 traces, and 11 of 7,201 |
| `cuts` 30 | Late | Stored after 10.06 s. A store node went deaf 0.3 s before the 7 s seal was due. | 1 of 7,201 traces |

The wrong reason was a race, and is fixed in 2cf66a5. A detached visit began 6.5 s after the trigger, on a host that had
been dialled and had answered that it held nothing. Its callee's trail then named the host, and that answer was taken as
current. Six repeats of the three runs had been clean without the fix, so the proof is a scripted test, which fails without it.

Two findings at 77ff276 did not come back on their seeds, and were explained from their histories:

- **Stored after 11.2 s (`pauses` 20).** Two coordinators were paused in turn. The second opened the trace for a later
  trigger and kept that trigger's deadline: the seal came 6.53 s after it. Since 7e17774 the oldest trigger sets the
  deadline whenever it arrives, and a scripted test fails without that.
- **A `running` gap never revised (`overload-faults` 20).** The same seed draws the same faults, and the last of them wipes
  the running host, 11 s after its visit ended and while the coordinators were still overloaded. Its late offer was lost
  with its pool, and nothing else led to its callee. The history itself was not kept, so this is inferred. It is now a stated limit.

Since 293626d the promises have gained limits and no new guarantee, and no rule was widened for them.

Four changes to the lab's checker were reviewed:

| change | verdict |
| --- | --- |
| 7e17774, the shared `unverified` gap | Stricter: only silent hosts count toward the 32. |
| 7e17774, more polls | As strict: the deadline is the same, and a trace is timed by when the answer arrives. |
| 0994683, small streams are read back first | As strict. `--check-one-in` above 1 can still skip them, since it samples before they are sorted. |
| 1a6e96c, the pin probe ignores `unavailable` | Right, since a released pin had been counted as missing. The lab now cannot see a missing pin while the store has no quorum. |

## After the changes to links and verdicts

After the changes to links, admission, verdicts and failover, the promises were listed afresh and the rules tightened.
Only silent hosts count toward a shared gap. `span_count` must be exact, except for an unfinished visit that outlived its
pool. Three things had no rule, and now have: the API's other ways to read, the revision that a higher class is owed, and
a `running` gap that stays. No rule was widened.

Every profile then ran on seed 40 at 3bd2dd3, with the seven runs that had failed before. None of the old findings came
back. Sixteen more runs followed the fixes. The 43 runs checked 516,107 traces, 5.5 million reads and 768,898 pin probes
through 1,509 faults. Again no trace was lost, changed or falsely complete, and no pin was late. The machine was shared,
but the probe never waited over 0.03 s for a CPU or 0.08 s for a sync.

| finding | needs | how often | outcome |
| --- | --- | --- | --- |
| A manual trigger is counted as merged, and no revision lists it | It comes through the API while the seal is on its way to the store | 52 traces in 17 of 27 runs | Fixed in a44f35a. Five runs that had shown 31 showed none. |
| `crashed` for a host whose pool is intact | It was wiped 4 s before the request and is now stopped, and a paused host makes the request seem older | 12 traces in `agents` and `everything` 40 | Fixed in 3f7e3ae, where the crumb names its present pool. Both runs were then clean. |
| Complete 10.10 s after the request ended | By inference, a late visit offered to an owner that is back, just before its stand-in commits. The agent then waited 10 s. | 1 trace in `pauses` 40 | Fixed in c1e7f58. One clean repeat says little of so rare a race; a scripted test holds the new waits. |
| A gap says that a parent span was not found, though every span is there | The entry's host is wiped just after the entry ends, in a fleet with stock SDKs. That host is rightly `crashed`, so the verdict is the same. | 2 traces in `otlp` 42 | Fixed in 241ceb3. The run was then clean. |

The commonest finding came from a new rule, and showed in most runs with faults. The 124 earlier runs had asked only that
listed triggers had fired, and never that fired ones were listed.

The changes to other tests were reviewed again. Four had become weaker:

| change | outcome |
| --- | --- |
| A lab probe of an overdue pin first looked at 3 s, where it had looked at 2.55 s | Mended in a0c6eda. |
| Untimed, `overload-small-tier` no longer held its coordinator to one thread | Mended in a0c6eda. |
| The lab took the rate of storing from the coordinators' counters alone | Since a0c6eda they may not exceed what the store has. |
| The lab's search for stored unflagged requests ends after a fifth of `--check-seconds` | Stands. |

## The pass at bc5350e

This pass had 30 runs: every profile on the fresh seed 50, and ten earlier seeds that had failed. Each ran once, six
at a time, with no rule changed. The 30 runs checked 365,810 stored traces, 3,832,779 reads and 573,135 pin probes through
1,102 faults. The probe never waited over 0.02 s for a CPU or a sync.

Twenty-nine runs found nothing, among them all ten that had failed before. No acknowledged trace was lost, changed or denied,
none was falsely complete, and the ledger balanced. **`five-stores` 50 failed**; 99494d7 is the fix:

| kind | finding | how often |
| --- | --- | --- |
| Needless refusal | Slow triggers are refused as `overload` at ordinary load. Each is counted, and no error is refused. The ledger's rule reports the same refusals. | 136 triggers; 95 traces were read as refused, and 93 of them were never stored |
| Late | No pin 2 s after a slow trigger. Each trace was stored after a later trigger. Two were read as refused in between; for the other two a refusal is inferred. | 4 traces |

Of five store nodes, one was away from 21.7 to 32.1 s and came back with an old disk, one was paused from 31.0 to 39.9 s, and
one was stopped from 34.9 to 41.0 s. Some shards had no quorum while the others went on committing. The refused traces
all fired between 31.9 and 40.1 s, and the coordinators logged refusals at backlogs of 580 to 661 traces.

Admission ignored the backlog only while no trace at all finished. In a partial outage some do, so the stalled shards' traces
passed the floor of 500, and shedding started for every shard. The first release has the same condition. The promises let a fault cause
a counted refusal, but this tier had room, so the rule stays as it is.

## The pass at 82412b0

The same 30 runs were repeated at 82412b0, after [two fixes to admission](shedding-on-delay.md#two-more-needless-refusals).
Each ran once, six at a time, with no rule, limit, workload or seed changed. **None found anything, wrong or late.** They checked
366,048 stored traces, 3,833,346 reads and 567,996 pin probes through 1,099 faults. The probe never waited over 0.03 s for a CPU or a sync.

| fix | what this pass shows |
| --- | --- |
| 99494d7, a backlog that only waits for absent shards | `five-stores` 50 met 18 faults again, refused nothing as `overload` (136 triggers before), and had no late pin (4 before). It stored 12,109 traces (12,008 before). The four runs that are meant to overload still shed, and favour errors. |
| 82412b0, a ledger that called a stored trace refused | Only that it broke no rule. The check fails a ledger that counts too many stored or too few refused, but under overload it does not fail one that errs the other way. It passed those runs before the fix too. |

No seed in this pass was new. A seed also does not fix a run exactly: `stores` 30 had 18 faults, where it had 21 at bc5350e.

## The pass at 5e02c2c

The same 30 runs were repeated at 5e02c2c, after one more fix to admission: since 266dff5, walks under way count against it only
while answers queue. Each ran once, six at a time, with no rule, limit, workload or seed changed. **None found anything, wrong or late.**
They checked 365,330 stored traces, 3,827,188 reads and 575,503 pin probes through 1,102 faults. The machine was shared with CI, but
the probe never waited over 0.03 s for a CPU or 0.05 s for a sync.

Only the four runs that are meant to overload refused anything as `overload`, and they still favour errors. They stored 47,213 traces
(47,955 at 82412b0, 47,834 at bc5350e).

The pass shows that 266dff5 broke no rule, and not that it works. Its own test is a busy tier at 9,500 triggers/s whose requests run
long. No profile here reaches that rate, and the same runs passed before the fix. Again no seed was new.

## The pass at ef17736

At ef17736 the same 30 runs, once each and unchanged, checked 365,394 stored traces through 1,102 faults. No acknowledged trace was lost,
changed or falsely complete, and nothing was late. **Two runs failed.** A live host was `unverified`, as not having
answered the roll call, in 9 traces of `otlp` 50 and 1 of `overload-faults` 20. In `otlp` 50 one revision 1 also lacks such a host's span, which
revision 2 has. The cases read were stored 1.1 to 1.5 s after a coordinator came back from the death of both. By inference, the trace was
overdue and sealed before every agent had reconnected. The coordinator's code had not changed since 5e02c2c, where both runs passed.
Neither finding is still open: since c570f82 a new coordinator [waits for its agents](sealing-on-time.md), and both seeds have [passed once](simulator.md).

### Limits stated since the first release

[Where the promises stop](../docs/promises.md#where-the-promises-stop) was compared with its text at 2b9670e. To tell an old
limit from a new one, the simulator's failing seeds were played on both commits, with the generator of harsh seeds copied to the old one.

| entry | what it takes from the design | at 2b9670e |
| --- | --- | --- |
| A forged trail gives `crashed` for a pool lost in the minute before the request | A forged trail never costs a wrong verdict | **New**, in c20e8ad, by reading. It was only a loss during the request. |
| A silent host starts a new service | Promise 1: the trace is called complete without it | Old: 718322 fails on both. Schedules differ, so three other seeds fail only there, and three only at bc5350e. |
| A clock is set back | Promise 1: a host is not named, or its reason is wrong | Old: harsh 114793 and 200545 fail on both. |
| A later revision by another coordinator | Promise 1: a loss is not counted | Old, by reading, and then true of every coordinator. |
| A plug-in's Begin is exported twice | No byte of an unflagged request leaves its host | Old: harsh 37234 fails on both. |
| Watches are bounded | A host watches for one horizon | Old: 909979 fails on both. |
| Late work not yet offered is lost with its pool | Nothing | Old: see `overload-faults` 20 above. |
| A request that keeps calling new hosts | It can be sealed after 10 s, with a live host called `unreachable` until the next revision | Not compared. Stated in 8f110f9, and no rule was widened for it. |

The limits on `span_count` and on a parent from outside became smaller. Outside that section, promise 5 now asks for a host of
four cores or more, which the design does not. No profile here aims at the first six entries, so a clean run says little of them.
The promises no longer list a Begin that is exported twice, or a request that keeps calling new hosts.

## Fresh seeds before 0.3.0

The last three passes had repeated the same 30 seeds. This one drew new seeds, mostly for the profiles that mix faults, and followed each
fix. It added `rot`, `rebuilds` and `stranded`. The machine was shared. Each row counts a run as it was judged at the time.

| commit | runs | requests | faults | failed |
| --- | --- | --- | --- | --- |
| 5a8efcd, 8cbe644 and e96d548 | 33, 32 and 11 | 1,808,150 | 2,692 | `everything` 1 and 303, `long` 1, `long-coordinators` 1, `stranded` 1, `eviction-faults` 303, `cuts` 303 |
| 3dafa32 | 32 | 658,950 | 2,043 | `eviction-faults` 303, `fleet` 409, `everything` 412 and 423, `cuts` 414, `handover-faults` 418 |
| af567ce | 14 | 308,605 | 1,008 | `otlp` 430, `stranded` 433, `fleet` 442 |
| f3ed6db | 8 | 144,365 | 921 | None |
| b54e5dc: every profile on seed 500, and the 16 seeds that had failed | 45 | 1,005,545 | 1,669 | `cuts` 414, `everything` 1, `fleet` 500, `long` 500 |
| a23d733 | 13 | 409,260 | 276 | `long` 500, `bursts` 600 |
| ae168e3: 19 profiles on seed 700, and 7 seeds that had failed | 26 | 674,025 | 1,104 | None |

No acknowledged trace was lost, changed or denied with a 404, none was falsely complete, no span was duplicated or foreign, and the ledger
balanced. These were the product's faults:

| run | finding | cause | outcome |
| --- | --- | --- | --- |
| `stranded` 1 | 33 visits came late, one 22 s after its host was back | Only the first of over 32 silent hosts was remembered. | Fixed in f6b4ef8. |
| `everything` 303 | A host whose trigger is listed is only `unverified` | The trigger came through an orphaned pin, which did not name its origin. | Fixed in a13dac4. |
| `eviction-faults` 303 | `crashed` for a host that had evicted | It was paused, which made the request seem older than its pool. | Fixed in 9d72e62. |
| `eviction-faults` 303 again, `handover-faults` 418 | `crashed` for a pool lost over 3 s before the request, in 4 traces | The host's greeting waited for a paused coordinator, which dated the pool by when it read it. | Fixed in 32ef813 and f3ed6db. |
| `cuts` 414 | 5 reads of `latest` got a 503 on healthy nodes | By inference, a store node went deaf during the election that its own earlier cut had caused. | Since 4ac6f07 a read waits 4 s. |
| `cuts` 414 again | 4 pins later than 2 s, since agents stayed with a deaf coordinator | It was passing traces on. Its share fell every 500 ms, and each notice counted as a sign of life. | Fixed in 68dcffe. |
| `cuts` 303 | Stored after 10.17 s | A late takeover gave its roll call a whole second. | Fixed in 3dafa32. |
| `fleet` 442 | Stored after 10.35 s | By inference, the same after a pause. | Fixed in e6988a4. |
| `long` 500 | Stored after 10.19 s, and 10.17 s in the next run | By inference, the same for a request that ended at 9.1 s. | Fixed in ae168e3. |

Each of those seeds passed after its fix. A seed does not repeat a race exactly, so that is weak evidence: `eviction-faults` 303, `cuts` 414 and
`everything` 1 each failed a second time for another cause. The deaf coordinator was found by computing the rendezvous scores of its traces,
which split the prompt ones from the late ones at one threshold.

`cuts` 20 was late once at bf78801, on an overloaded machine, and passed six runs since. 460a237 cut its connections from about 1,330 to 943 a run.

## Where 0.3.0 stood

No rule was widened for these. Each fails its run if it comes back.

| run | finding | what is known |
| --- | --- | --- |
| `fleet` 500 at b54e5dc | 2 of 12,040 traces stored after 15.4 and 15.8 s | They were waiting for silent hosts when a coordinator was paused, 8.6 and 9.2 s after their triggers, and then all coordinators died. A takeover after 9.2 s is [a stated limit](../docs/promises.md#revisions). |
| `everything` 1 at b54e5dc | 1 of 12,207 stored after 10.75 s | A named host came back at 9.05 s, while another was silent and a coordinator was failing. The history cannot tell a late roll call from a late takeover. |
| `bursts` 600 at a23d733 | A manual trigger is not listed, in 1 of 36,472 traces | The trace has no span: its only host was wiped while both coordinators were paused. The ledger has two more `not_found` than IDs that were never stored, so the trigger was probably refused, and counted, before the trace was stored. |
| `everything` 423 at 3dafa32 | One 503 on a healthy node | Reads slowed on every store node 10 s after a build began on the same CPUs. Readers run at a lower priority than the probe, which saw no stall. |

The first two seeds passed at ae168e3, and `everything` 423 at b54e5dc. `bursts` 600 was not run again. The eight profiles that harm only the store last ran at b54e5dc.

The seal may wait for a silent host until 9.3 s, so one more event in the last second can make a trace late. Of 50 fresh seeds from 3dafa32 to
f3ed6db, 8 failed, half of them through the check's own rules. More seeds will probably find more.

Three changes to other tests were reviewed:

| change | verdict |
| --- | --- |
| 1b17333, the lab looks requests up after the read-back | Stricter. A trace that is lost during the read-back is now missed only if it was itself read, and unflagged requests are looked for twice. |
| f6b4ef8, the scripted rig drops a killed host's unread messages | As strict. Only the test that came with it kills a host that has any. |
| 701e166, the lab puts a hanging poll to a second store node | As strict on the deadline: a trace is still timed by when an answer arrives. One store node that is slow to answer no longer causes misses, and the figures for failed and slow polls leave it out. |

## On the coordinator that was rebuilt around the proof

An early commit of [the rebuilt coordinator](the-proof.md) had three findings, all on seed 1. `eviction` had 12 traces that omitted a host which had
evicted its visit. `agents` had 1,599 `unverified` gaps for pools lost before the request, and 13 SDK triggers refused as `not_found`. By the time of this pass
the simulator had led to fixes for them, and none came back on seed 1 or on the fresh seed 901.

The other profiles then ran on seed 901, most with `--seconds 20` and eleven with 12, on 32 cores at a load average of 20 to 460. No acknowledged trace was lost or changed,
none was falsely complete, and the ledger balanced. The simulator had passed all of these faults, since each lies between two mechanisms or in the shell:

| run | finding | cause | fix |
| --- | --- | --- | --- |
| `eviction-faults` | 2 traces kept `unverified unreachable` for a host that came back and had evicted its visit | The list of traces that wait for a host died with its coordinator. The inherited watch brings only records that a host still holds. | A seal's watch says whether it awaits a host, and the heir judges those traces again. |
| `coordinators` | A healthy host was `unreachable` or `unverified` in 273 revisions | Its direct dial had met a coordinator that was still starting, so a relay won the race and was kept for 5 s. Then the relay was paused. | An agent whose last direct dial failed dials again as soon as a relay gets through. |
| `cuts` | Healthy hosts were `unverified` in 5 revisions, just after the coordinator's own cut | Patience grows with the quickest quarter's delay, and fell as soon as that quarter had answered. The rest had then owed an answer for the whole cut. | When the usual wait halves, silence counts from that moment. |
| `otlp` | Late work was stored 10.8 to 11.8 s after its end, in 13 traces | A coordinator died, and the orphan's offer began the wait for stock SDKs again: 2 s and then 5.8 s. | The offer counts from the first ask. |
| `stranded` | 13 untrue `running` gaps; the one read had no spans in revision 1 | A manual trigger had waited for silent hosts past its deadline, so the first offer sealed it. | Its walk starts when something turns up. |
| `rot` | Nothing was stored for 27 s, while the machine's syncs took up to 0.5 to 1 s | By inference, elections: see below. | A replica waits out an election at its disk's pace. |

The first five runs were each repeated once after the fix, without that finding. `rot` was repeated before the fix to elections, and passed.

**Elections on slow disks.** A vote takes two syncs to save, and Raft's timeout is 400 to 700 ms. Three idle store nodes ran under `backtrail-lab slow-disk`, and one was killed.
The table gives the seconds until 48 random reads of `latest` were all answered, from one run each unless two are given.

| each sync | before | no new election for 4 times the vote's save | that with a random 3 to 5, and 10 s for a voter's answer |
| --- | --- | --- | --- |
| 0 ms | 0.7 | 0.8 | 0.7 |
| 200 ms | 3.2, 4.2 | 2.6 | 2.4 |
| 400 ms | 14.1, 18.1 | 5.0 | 4.9 |
| 700 ms | over 25 | over 25 | 8.3 |

The wait alone did not help at 700 ms. A vote request was given up after 1 s, which is less than the voter's save. The last column's two changes were not measured apart.

**What still fails a run.** No rule was changed for these.

| finding | how often | what is known |
| --- | --- | --- |
| `running`, "recorded more after the last roll call", for a visit that had ended | 20 of 9,603 revisions in `fleet`, 8 of 5,187 in `agent-slow-dead`, 1 of 22,199 in `bursts` | The deadline comes before a roll call can follow the last records. The two traces read had every span, and later revisions. The verdict errs toward `partial`, but blames a host that is only the last to have been heard. |
| A manual trigger is stored after 10 s | 21 in `stranded`, 1 in `eviction-faults` | In those read, only silent hosts knew of the trace, so it was `pending` until one came back. The check holds it to 10 s, as it did when such a trace was stored empty. |
| The same, after a true refusal | 1 in `eviction` | The check times the trace from a manual trigger that was refused as `not_found`, and not from the later one that stored it. |
| An SDK's manual trigger is refused as `not_found` | 3 in `eviction` seed 1 | Every host had evicted and forgotten the request. The check allows that refusal only through the API, but `Recorder::trigger` also takes any ID. |
| `unverified crashed` for a pool lost 23 s before the request | 1 in `eviction-faults` | By inference the entry's first record was evicted and its span kept, so nothing dated the request. The check allows that only where the entry's host lost its pool. |

A wrong ID beside a dead host stays `pending` for 60 s. Refusing it sooner would refuse a real trace whose host is only restarting, which this check found once before.

## Wrong guesses

- **The paused coordinator.** It was suspected of waking up and sealing live hosts as `unreachable`. That never showed,
  even with the only coordinator paused 13 times at 1,500 requests/s. It may need a storm's backlog.
- **The lab's excuse for forgotten evictions** was no longer needed after 1b58d10. Without it `eviction` passed on six
  seeds (6,720 flagged traces), and fdebb8d removed it.

## The check's own mistakes

Each rule began as strict as the docs could be read. These were corrected, since the rule was at fault:

- The first relay looked for the owner of every new connection among all the nodes' open files. With a store node cut
  off, waiting readers made those lists long, the relay starved, and one run showed 5,940 late traces. The relay now
  looks less and records its own delays. The same seed then showed only the stale `latest`.
- A restarted store node waits for an absent voter, as documented. Not modelling that gave 247 false reports of 503s.
- A trace with no entry has no known age, so an older loss does count against it.
- A full coordinator refuses errors and slow requests alike, so 2 of 67 against 3 of 121 in one second is chance. Shares
  are now compared by their standard error, and over a whole run errors must do clearly better.
- A revision made by a trigger of a higher class was timed as if it were the first complete one.
- A pin was expected of a host that had been wiped just before it answered.
- OTLP exports that a dead agent never took were counted as refused errors.
- A search matches the request that a summary names, which needs no span. The rule took three corrections: for an entry that
  is running (`long` and `long-coordinators` 1), for one that crashed, and for a running visit that stands in for a missing entry (`stranded` 433).
- A call can be lost with a pool while its caller's span survives, and then nothing names the callee (`everything` 1).
- A host that stops before it has dialled a new coordinator has been silent since that one's start (`fleet` 409).
- A paused coordinator dates a lost pool late, which the promises allow for `unverified` (`everything` 412).
- Among stock SDKs, one host's gap makes a request an export delay older for the others (`otlp` 430). The promises had not said so, and now do.

One rule was too lax: it took a coordinator's cut for a host's silence even if the cut had ended before the host's fault (d054d80).
And `crowd` brought all its hosts back within seconds, which hid the fault that `stranded` shows.

Where a finding became a documented limit, its rule was widened by exactly that limit, and a doctored history shows
that it reaches no further. A 503 that a later read makes good was first counted as a wrong answer. It is now counted
as late, which still fails the run.
