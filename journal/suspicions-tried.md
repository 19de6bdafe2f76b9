# Suspicions, tried once each

Earlier runs left failures with no known cause, and claims that nobody had shown. Each got one real try before 0.5.0, by a reviewer who wrote none of the fixes.
A try that shows nothing is no proof, and all ran on one machine. *Quiet* means 32 AMD EPYC cores with nothing else on them, and *busy* means four cores of a shared machine. Version 0.4.0 is commit 2ed5308.

## What showed

**A caller that was lost long before its callee is not doubted.** A service sent a message, and the broker replaced the parent ID and dropped the trail. The caller's host then lost its pool 65 s before the
consumer began, or evicted and forgot the visit 15 s before. Revision 1 was `complete` without the caller in 3 runs of 3 each way (8bd6e36 and 6bd5f61, busy). With the message's own headers it had a `crashed` or an `evicted` gap.
The test is `known_issue_an_old_caller_behind_a_hop_that_replaces_the_parent_is_not_missed`.

**`running` for a visit that had ended.** `python3 -m checks run fleet --seeds 901` had it in 1 of 27,207 revisions (50b87a9, quiet), where the earlier run had 20 of 9,603. `agent-slow-dead` had none in two runs. `bursts` had none in
19,809 revisions of a 15 s load (894a866). A full `bursts` and a second `fleet` were stopped at my time limit, with no verdict. The test is `known_issue_a_finished_visit_can_be_called_running`.

**A 503 from a healthy store node.** `everything` with seed 423 had it for 6 reads, and `fleet` 901 for 8 (50b87a9, quiet). On 6bd5f61, after small reads had stopped reserving 9 MiB each, `everything` 423 and 1 had none (busy).
I did not confirm that this was the cause. `cuts` 20, which was once late, passed on 50b87a9. I did not try the missed polls after a destroyed store node, which need separate machines.

Two more turned up on the way:

- Search put a trace 10 s or more too early if its first revision had no span (`everything` 423 and `eviction-faults` 901, on 50b87a9 and 6bd5f61). `as_stored` took a start after the first commit for a wrong clock.
- Beside one agent with a narrow link, 40 and 51 traces got a late visit after more than 10 s, about 12 s in those that I read (`agent-slow-dead` 901, on 50b87a9 and 894a866, quiet). Version 0.4.0 had 45 (busy). [The cause](bugs/late-work-waited-for-a-narrow-link.md) was found afterwards.

## What did not show

| Suspicion | What was run | What came out |
| --- | --- | --- |
| One local storm missed 31% of its traces. | `backtrail-lab run storm --hosts 200 --seconds 10`, five times (50b87a9, quiet) | None of 375,000 missed. The p99 wait was 0.45 to 0.50 s, against 0.42 and 0.43 s on 0.4.0. |
| At twice the storm, some traces were never whole. | `storm-twice --hosts 100`, unthinned, twice (50b87a9, quiet) | All 367,876 were complete in 1.1 s, with no gap. The failures were on 500 hosts and overloaded machines, which this does not repeat. |
| A loss of power on all store nodes loses traces. | 15 cuts under load, [as below](#cutting-the-power) (8bd6e36, busy) | All 16,187 acknowledged traces read whole and alike from every node. Late work in a storm, and the heir's read of a dead coordinator's seals, were not timed. |
| A live host was once called `unreachable`. | Twelve histories of eight profiles: `fleet`, `agent-slow-dead`, `bursts`, `cuts`, `everything`, `stranded`, `eviction-faults` and `pauses` (50b87a9, 894a866, 6bd5f61) | No such gap. The first report named no profile or seed. `eviction-faults` had 1 and 3 needless `unverified` gaps for an earlier loss of a pool. |
| `span_count` can be too high. | An unfinished visit that outlives its pool, and a batch sent to two agents (8bd6e36, busy). The twelve histories check every revision too. | Always exact. |
| Giants are late in a storm. | `giant --hosts 100 --rps 3750`, twice (50b87a9, quiet) | A million spans were stored in 0.8 to 1.1 s, on one host or on all. The 17.9 s were at twenty times this size. |
| A starved agent overflows its ring, pins late and is called `unreachable`. | `overload-all --hosts 40`, on 32 cores and on 8 (50b87a9, quiet) | No ring overflowed, no trace had a gap, and no pin was missing after 1.1 s. On 32 cores it passed. On 8 it failed on [its rate](#sustained-overload), and refused 2 errors while it stored slow traces. |
| A run exhausted the machine's memory. | The peak of each process in the lab's runs here, and `soak --hosts 10 --seconds 900` (8bd6e36, busy) | At most 3.4 GiB for the lab, 2.7 for a coordinator with 2 GiB of warm memory, 0.8 for a store node and 0.25 for an agent. A giant took a coordinator to 289 MiB. |

Memory was not flat, though. That short soak failed its own limit, since the three store nodes grew from 379 to 508 MiB. One of the two giant runs failed its limit for the store too, as did 0.4.0 at that rate.
[Later soaks](store-memory-in-a-soak.md) show where the growth goes.

### Cutting the power

Each store node had its own ext4 on a loop device. At a random moment of 250 failed requests a second, all were stopped, and their file systems were shut down without a flush (`EXT4_IOC_SHUTDOWN` with `NOLOGFLUSH`).
Coordinators were killed and pools removed, so nothing could send a trace again. About 50 traces had been acknowledged in the last 0.2 s before each cut, and a file that was written without a sync was lost every time.
Nine cuts had three nodes. Six had four, and in three of those one node was slowed, so that packs were placed apart. A disk's own write cache was not modelled.

## What the roll call for every trace costs

The share of first revisions that are `complete`. The share that is whole moved by at most 0.1 points.

| Fleet | 0.4.0 | 8bd6e36 | 8bd6e36 with `--all-calls-direct` |
| --- | --- | --- | --- |
| 16 real hosts, of which one dies early (`native-dead`); traces on the others | 62% | 15% | 62% |
| 16 real hosts, of which one has a stock SDK (`mixed` with one such host) | 54% | 0.3% | 54% |
| 60 simulated hosts, one silent throughout: `direct`, `mixed` and `mesh` routes | 100%, 24%, 0% | 0%, 0%, 0% | 100%, 24%, 0% |
| The same with one stock service | 38%, 10%, 0% | 0%, 0%, 0% | 38%, 10%, 0% |
| The same with that service's route declared | 38%, 37%, 38% | 38%, 37%, 38% | Not run |

The first row includes the time before the death. The simulated rows are `backtrail-sim cost --hosts 60 --traces-per-s 500`.

## Sustained overload

Each row is one run with `--hosts 40` on the quiet machine. The scenarios ask for 90% of the best five seconds, and every row failed its scenario.

| Scenario | Commit | Stored a second in the overload | Share of the best | p99 wait of fresh traces afterwards, s |
| --- | --- | --- | --- | --- |
| `overload-small-tier` | 0.4.0 | 6,933 | 89% | 11.0 |
| | 0.4.0 | 7,131 | 84% | 8.9 |
| | 50b87a9 | 6,239 | 82% | 14.0 |
| | 50b87a9 | 6,224 | 94% | 1.3 |
| `overload` | 0.4.0 | 4,243 | 62% | 14.9 |
| | 50b87a9 | 1,963 | 40% | None was stored |
| | 894a866 | 3,259 | 57% | 1.5 |
| | 894a866 | 2,959 | 50% | 1.7 |
| `overload-all` on 8 cores | 0.4.0 | 11,803 | 48% | 0.6 |
| | 50b87a9 | 8,099 | 37% | 1.0 |

So a saturated tier stores 10 to 30% less than in 0.4.0. The 94% comes from a lower best, in a run that waited for its CPUs.

The run of `overload` on 50b87a9 collapsed. It stored nothing in its last 5 s, and 10,187 traces were neither stored nor refused when the lab stopped looking. Reads said that a coordinator did not answer.
The two later runs did not repeat that; [its cause](bugs/coordinators-passed-their-backlog-back-and-forth.md) was found afterwards. They [refused 8 and 11 errors](bugs/errors-refused-as-slow.md) for want of room for pins, and one had 10 pins missing at 2 s, where 0.4.0 had 829.
In one run of `overload-small-tier` the ledger's count of stored traces was 2 above the lab's.
