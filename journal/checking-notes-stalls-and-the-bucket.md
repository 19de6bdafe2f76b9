# Checking notes, stalls and the bucket

This file says what was checked after notes for every trace, the work on stalls, the new failover, the bucket, quick filters and Go's provider, and what was not.

## Against the targets

| Work | Required | Result |
| --- | --- | --- |
| The storm at full size | All `complete` in 10 s | [Eight runs, and all failed](where-the-time-goes.md). The best had 95% whole and 45% `complete`. |
| The highest rate on one machine | 50,000/s | 49 to 69% `complete` at that rate, against 0.7.0's 44 to 57% |
| Agents' CPU in the storm | 0.55 of 0.7.0's | 0.71. [An earlier series](a-storms-agents.md) gave 0.65. |
| Coordinators' CPU | 0.6 | 1.03, [with a flat profile](the-coordinators-floor.md) |
| Store nodes' CPU | No more | 1.06, with ranges that overlap |
| Bytes that a coordinator sends at 2,000 hosts | 8 kB | About 16 kB, since notes are off |
| Bytes across zones | 19 and 24 kB | [19% fewer at 200 hosts](packs-cross-twice.md), which gives about 22 kB by arithmetic |
| Stock fleets | 2% of healthy requests | 1.87 to 1.93%. Two narrow cases still lose a failure that 0.7.0 stores. |
| The bucket | 4,000 bytes a trace | It works, with keeping, deleting and restoring. 4,091 to 4,350 bytes. Its index takes too much memory for 30 days, and no storm has run with it. |
| Filters | 20 ms; 15 µs | [4 ms; 30 to 58 µs](quick-filters.md) |
| Go's plug-in | 0.35; 0.55 under otelhttp | [0.43; 0.58](go-native-provider.md). The other languages are not begun. |

The storms on one machine are three alternating runs of 04577e78 and 0.7.0, on a quiet machine of 32 cores. The deciding thread's scaling, 10,000 links, churn and twice the storm were not run.

### Under pressure

Three runs of 04577e78 for each row, four rows at a time on that machine. No run had an untrue gap. `pressure-twice`, `-errors`, `-burst` and `-outage` were not run.

| Scenario | Links | CPU |
| --- | --- | --- |
| `pressure-zone` | **3 of 3 pass** | **3 of 3 pass** |
| `pressure-thrice` | **3 of 3 pass,** at 97% of the capacity | 132, 69 and 93 errors late; 10 to 16% short in the middle |
| `pressure-slow` | 6, 7 and 9 traces late | 88, 45 and 282 late |
| `pressure-stalls` | 9, 14 and 14% late | 50, 55 and 44% late, with 21,000 to 30,000 triggers refused and pins of up to 3 s |

With CPU as the bound, stalls and a slow coordinator are still worse than in [0.7.0's single runs](pressure-on-one-machine.md#070).

## What testers found

| Change | Find | Outcome |
| --- | --- | --- |
| An answer that overtakes pieces | A false `complete` | Undone |
| Notes | A false `complete` beside a visit of over 75 s | Notes are off, and it is a known issue. |
| The bucket | Traces lost to an unmounted or mistyped bucket, keeps lost in a restore, drafts of deleted traces, a restore that lacked a manifest, and a deletion by `{}` | Fixed. The tester did not try the fixes. |
| The bucket | A trace that is triggered after its move is listed twice. | A known issue |
| Dismissal | Four more shapes of lost failure | Fixed, but for a restart of every witness |
| Patience by the round trip | Untrue `unreachable` gaps in 9 of 500 `--slow` seeds, against 4 failing seeds before | **Open.** Which change caused it was not isolated. |

No tester tried packs that pass through a follower, Go's provider, quick filters, or the work on stalls beyond those seeds.

## The black-box scripts

All 274 ran on 04577e78, and 268 passed. One showed [a new fault](bugs/naming-a-pod-read-outside-the-readers-budget.md), and passes with its fix.
The other five use a documented step that has changed. They pass once `stores restore` is given `--replace`, and Go is built with `-overlay`. A non-author found those copies as strict.
A sixth had passed only because it took the missing flag for a refusal. It passes with `--trial`.

## Tests that got weaker

A reviewer who had written none of it read the 83 changed files of tests, and found 74 as strict. **These are not mended,** and neither are three of [the earlier ones](checking-admission-and-dismissal.md#tests-that-got-weaker).

| Test | What it lost |
| --- | --- |
| The store's mock bucket | It hides the records of deletions and probes from the test of a trial restore, and counts no HEAD requests. |
| `verdicts/notes.rs` | A full index needs twice the notes and 100 ms more. A stock host's own watch is not asserted. |
| Python's `test_link.py` | The case of a GET's 404 with a POST's 503 is gone, and the agent's folder is made for it. |
| Go without the overlay | `complete` comes after 62 s, and no request from inside is shown to be prompt. |
| The store's harness | Traces move after no quiet time, where the default is two minutes. |
| `verdicts/timing.rs` and `silence.rs` | Late answers now precede the queue, so a queue with no warning is untested. |
| The archive's flipped bits | They skip the new trailer. |
| The model's check of progress | It assumes the fallback from expired notes. |
| `plugins/cases/bench.py` | It runs on under four cores, where it refused. |

## Wrong guesses

- I expected notes to cure the full size, since they had halved its bytes before. They were measured with every request flagged, which hides their cost.
- I took an answer ahead of a piece for a needless hit at worst. I had not read how a closing round learns of a visit.
- I again ran nine workers on 32 cores. The load was about 130, and a build took up to ten minutes.
