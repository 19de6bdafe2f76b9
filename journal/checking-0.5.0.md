# What the fixes of 0.5.0 cost, and how they were checked

## The storm

`backtrail-lab run storm --hosts 200 --seconds 10`, on a quiet machine with 32 threads. Each commit ran three times, alternately with 0.4.0 (2ed5308). Every trace was `complete` within 10 s, and none was refused.

| commit | cores for collection | cores for agents | p99 to stored, ms |
| --- | --- | --- | --- |
| 343dedf | 3.32, 3.50, 3.97 | 3.25, 3.32, 3.73 | 461, 469, 1,289 |
| 0.4.0 beside it | 2.79, 3.06, 3.14 | 2.54, 2.67, 2.87 | 426, 426, 438 |
| f0c2015 | 3.23, 3.40, 3.65 | 2.89, 3.37, 3.40 | 454, 471, 481 |
| 0.4.0 beside it | 3.08, 3.20, 3.35 | 2.72, 2.73, 3.05 | 428, 429, 431 |
| 074e33d, with the wait for a first export | 2.75, 2.89, 3.23 | 2.94, 3.16, 3.66 | 5,908, 5,911, 5,943 |
| 0.4.0 beside it | 2.71, 2.87, 3.14 | 2.28, 2.45, 2.97 | 423, 426, 431 |

In the worst run of 343dedf the machine's cores waited 91 s in all for their host. At f0c2015 the network carried 202 MB/s, where 0.4.0 sent 191.

The storm has no redaction and no parents from outside, so it shows neither of those costs. One short run on a crowded machine had an agent's CPU for unflagged traffic double with redaction on, from 0.18 s to 0.38 s.

## Overload

`backtrail-lab run overload --hosts 40` flags 362,554 traces. It ran after each storm of 074e33d and of 0.4.0 above, and failed every time on both. Only the start of each report was kept. [Earlier runs](suspicions-tried.md#sustained-overload) are recorded too.

| | 074e33d | 0.4.0 |
| --- | --- | --- |
| `complete` in 10 s | 15, 17, 18% | 32, 55, 36% |
| Refused | 69,707, 69,925, 70,324 | 82,051, 0, 35,916 |
| Pins later than 2 s, none much over 3.1 s | 3,794, 96, 845 | 2,451, 0, 2,336 |
| Stored a second in the overload, and at best | 3,630 of 5,289; 4,012 of 5,593; 3,914 of 4,922 | 6,161 of 8,169 in the second run |
| Runs that refused errors while slow traces were stored | 0 | 2 |
| Stored, and never `complete` | 15,997, 13,308, 11,294 | Not kept, but for none in the second run |

So 0.5.0 keeps errors first, and stores fewer. The last row is probably the gap for a first export, which a full coordinator does not come back to; those traces were not read.

## Histories under load and faults

Testers who wrote none of the fixes recorded what clients sent and got back, and checked the record with checkers of their own.

| programs | requests | node faults | found |
| --- | --- | --- | --- |
| e9bf414 | 10,480, beside 340,000 failures in storms | 158, and 144 killed applications | No false `complete`, lost revision or foreign span |
| e9bf414, two overloads | 160,000 | 28 | An exact ledger, and no refused error |
| up to b061a3c | 10,598 | 168 | No false `complete`, lost revision, duplicate or foreign span. 22 traces missed their 10 s while faults overlapped. |
| 9430bba | 3,670 | 63, among them most hosts paused at once | No false `complete`, unnamed host, lost revision or duplicate. 35 gaps [stayed `unreachable`](bugs/unreachable-after-a-leave-and-return.md), and 185 stayed `unanswered`, of which two were read. |
| e63b813 | 41,070 | 728 | No false `complete`, unnamed host, lost revision, duplicate or foreign span |
| 326c713 | 92,661, with stock SDKs and the Python plug-in | 1,934, of up to 330 s | The same, and no late pin or wrong ledger, in 945,350 reads. Its checker rejected six records that were spoiled on purpose. |
| f3f9d06 and its neighbours | 7,140 | 56 | No false `complete`, lost trigger or wrong ledger |
| 074e33d | 20,843 | 470 | No false `complete` or lost revision. [A stale `not_found`](bugs/stale-not-found.md). Three traces took 10.2 to 10.4 s when their coordinator was cut off at the deadline, beside a paused host and a dead store node; five staged tries reached only 8.9 s. |
| f1add2d | 15,410 | 446 | Only the stale `not_found` |

The machine's load average was between 100 and 1,200 in most of these, so these say little about the 2 s and the 10 s.

## The scripts that showed the bugs of 0.4.0

All 165 ran on 326c713 and again on 074e33d, and 164 passed each time. The first failure was [a paused relay](bugs/what-the-wait-for-a-first-export-broke.md), which has passed since its fix.

The second was a full disk that did not free itself, with 26 replicas missing, which is two of its three nodes. It then passed 18 of 18 runs on f1add2d, and 4 of 4 on 326c713. The testers' shared clean-up signalled process IDs that had ended,
and those are reused within minutes on a busy machine. It was doing so beside that run, and nodes of other tests vanished in the same way. That is the likely cause, and it is not proved.

## What this taught

- **The histories were clean, and the same testers still found false `complete`s.** Each came from reading the code for a narrow order of events, and then staging it: [a stale goodbye](bugs/stale-goodbye.md), and [watches that nobody kept](bugs/watches-that-nobody-kept.md).
- **A fresh fix is the likeliest place for a bug.** Three testers read a day's changes for half an hour and made 16 finds, about half of them regressions from those changes.
- **A change of the default changes what every old test tests.** When all traces began to wait 5.4 s, the tests were moved to `--export-delay 0s` and stayed green. An audit ran them on the defaults, and three of its seven objections hid real failures.
- **A fix that carries context further can be worse than the bug.** One commit kept lost Python work in its trace, and a tester showed five regressions in 25 minutes, three of them work in another request's trace. Parts of it were undone.
- **A test that failed once in CI had a real bug behind it.** After two abandons a shard refused traces as `store_full` for a moment, with empty disks. Looping the store's tests on an overloaded machine then showed several more.

## Fresh seeds on the last code

| code | seeds | failing: plain, harsh, stalling, slow | kinds that were new |
| --- | --- | --- | --- |
| 326c713 | From 110000000: 40,000 plain, 3,000 harsh, 2,000 stalling, 1,000 slow | 48, 3, 0, 8 | [An unflagged trace that was stored, and pins that stayed](bugs/crash-for-a-forgotten-end.md). Most of the rest had the gap for a first export. |
| 69588b7 | From 110100000: 15,000 harsh, 6,000 stalling, 3,000 slow | Not run, 11, 3, 21 | None. Two stalling seeds were sealed after 7.3 and 7.4 s. |
| 58f93a3 | From 110200000: 40,000 plain, 5,000 harsh, 3,000 stalling, 2,000 slow | 34, 6, 1, 10 | None |
| c07a143 | The same, with 40,000 plain | 33, 5, 1, 10 | None |
| f1add2d | The same | 33, 5, 1, 10 | None |

No seed gave a false `complete`, lost late work or lost a trigger. [Giving up the wait only at the deadline](bugs/gap-for-a-short-stall.md) took the seeds with a needless gap from 16 to 5 of the first 15,000.
The seeds did not show [what else the wait broke](bugs/what-the-wait-for-a-first-export-broke.md): the oracle accepts a true gap for spans that a coordinator had and dropped.
