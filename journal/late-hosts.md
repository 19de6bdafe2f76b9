# A late host costs no verdict and no read

## The problem

A dead host was cheap, and a late one cost every trace. [At full size](where-the-time-goes.md) a few hot hosts that were short of CPU tripled the coordinators' work. There were four ways in which that happened.

| A host that | Had each trace |
| --- | --- |
| answered one round late, and was in none of the traces | unpacked and judged again, since the set of silent hosts had changed |
| answered while a part was making its seals | read back from the store, since no ruling could follow from an answer that had come and gone |
| served the request, and missed the closing round | read back, since its "no" left out the pieces that it had sent. It spoilt the lift for the seal's other late hosts too. |
| owed its piece for over a second | sealed without it, and then reopened and sealed again |

[Answers that are true by themselves](answers-ahead-of-pieces.md) came first, and the third cure rests on them.

## The cures

1. **A settling seal is amended.** The search in its skeleton takes the two tallies, and its gaps are worded again from the search alone. That needs no facts, so the trace stays packed. A loss during the wait takes the same way.
   A verdict is still needed where the doubt is of a host that was dialled in vain, where the trace has a stock SDK's spans, for the fleet's first stock SDK, and with declared routes.
2. **An answer waits for the seals that were being made when it came.** The coordinator knows the time of each snapshot that is lent, and rules only on answers from before the oldest. So no seal can join a cohort after a ruling on it.
3. **A participant is lifted on its alerts.** It must have answered the naming round before the seal, on the link that answers the closing round, with room to watch. Any claim since the seal is an exception.
4. **No verdict is made while a silent host owes a visit** that the seal would wait for in any case. The piece wakes the trace.
5. **The revision that ends a wait for a first export begins a watch.** Only a watched seal is in a cohort, so its late hosts used to cost a further read each time that they were late.
6. **A wait for late answers makes no verdicts.** A trace outside a batch was judged five times a second, only to find the same hosts silent.

The design that was first proposed made the seal with no gaps for silence, and stamped one list on a whole batch. That was not built. At 200 hosts a batch has three to six traces in each part, so there is nothing to share.
A draft needs its gaps, and routes must not be learnt from a trace whose silent hosts are unknown to it.

## What each gained

`cargo bench --bench parts -- --hosts 200 --traces-per-s 4000 --seconds 20 --trouble late-hosts` stops five busy hosts for 3.3 s of every 3.5 s. The machine was crowded, so only the counts are exact.

| For each trace | µs in the parts | Verdicts | Reopenings | Reads |
| --- | --- | --- | --- | --- |
| Prompt hosts | 105 to 116 | 1.00 | 0 | 0 |
| Late hosts, with cures 1 to 3 and 5 | 244 | 1.68 | 0.68 | 0 |
| With cure 4 too | 142 to 155 | 1.00 | 0 | 0 |

Cure 4 was not in the plan, and was the largest. On real processes, with three of eleven agents stopped in the same way, cure 6 took the verdicts from 2.9 to 2.1 a trace, against 1.7 with prompt hosts.

`storm-starved` has five hot agents that get about the CPU that they need. These are three alternate runs of each build, with all the cures, on a machine of their own.

| | d851fbb3 | d7ac73f7 |
| --- | --- | --- |
| The coordinators' CPU for a trace, in controls | 1.62; 1.53; 1.83 | 1.12; 1.11; 1.02 |
| Verdicts for a trace | 6.1; 4.8; 8.9 | 1.8; 1.2; 1.4 |
| Reads of the store for a trace | 0.47; 0.30; 0.64 | 0.07; 0.01; 0.04 |
| Whole in 10 s | 99.94; 100; 99.99% | 99.62; 100; 100% |
| `complete` in 10 s: all | 50; 88; 52% | 96.5; 99.95; 99.4% |
| The same on other hosts | 67; 98.9; 90% | 98.9; 100; 100% |

Answers that pass pieces gave a ratio of 2.0 by themselves, in other runs. A trace whose own piece is late is still judged several times, and read back: with agents that get two thirds of what they need, the ratio is 1.3.

## The wrong guess: that verdicts were the cost

With those cures the small case still took 1.6 times the CPU. The further verdicts explained 15 µs of 320. A profile showed two costs that depend on time, and not on traces:

| Cost | Share of a coordinator: prompt; late | Cure |
| --- | --- | --- |
| Each snapshot cloned and dropped a pointer for every round of the last 69 s. A small fleet has 5,500 rounds. | 14%; 24% | The log is shared in chunks of 32. |
| Every batch that waited for a late host was examined on every turn. | 1%; 13% | Each batch has a time for its next look. |

The first had nothing to do with lateness. The log was simply longer in the case's second half, so a part of the 1.5 that had been measured was the order of its two halves.

## The small case still fails

Three of eleven agents are stopped for 3.3 s of every 3.5 s, at 1,500 traces/s. It must take under 1.3 times the CPU of prompt hosts. These are single runs of release builds, and only the second had the machine to itself.

| | d851fbb3 | 73e42291 |
| --- | --- | --- |
| The coordinators' µs for a trace: prompt; late | 335; 454 | 276; 389 |
| The ratio | 1.36 | 1.41 |
| Other hosts' traces that are `complete` in 10 s | 91.5% | 92.0% |

So both halves became cheaper, and lateness still adds about 115 µs. Verdicts rose only from 1.73 to 2.21 for a trace, and reopenings not at all. We have no profile of what is left.

## One deadline

With cheap lifts, a small fleet can name a late host at the deadline as a storm does. That deleted two tests for load, and the wait until 8 s of a coordinator whose hosts had lately been slow.

| Tried | Result |
| --- | --- |
| Always name the host, and delete the seal that gives up its wait | A host that stalled for 1.9 s in an idle fleet was called `unreachable`, since it had last been heard 5 s before. When all links were reset, the seal blamed every host. |
| Call it `late` if it was heard after the trigger, or had answered the naming round | The simulator failed in five suites: such a host may have been dead for 4 s. |
| Ping idle hosts before each closing round | Not built. It adds work for each host. |
| **Name it unless it was idle until it was asked** | Kept. Nothing shows what became of such a host, so the seal takes the gap for a first export, as before. A busy fleet has no idle host, so the rule asks about evidence and not about load. |

**An overloaded coordinator still seals late.** When its own links are seconds behind, hundreds of hosts owe the closing round. A seal can list 64, and the search in its skeleton would need 18 kB for 2,000.
Sealing on time would take the gap for a first export and a new kind of ruling that lifts it, which is a new stored format. The pieces of such traces are late too, so it would help only the traces that have them all.

## Costs

- A trace has no draft while a silent host on an open link owes it a visit, for up to 5.8 s of that silence. The manual already said so.
- A lift waits for any giant's verdict that began before the answer.
- A cohort takes 40 bytes for a trace, where it took 32.
- A request that ran on is watched for 66 s from its second revision, and so for about 8 s longer.

## Changed tests

Two cases in `exports.rs` required the gap for a first export beside a stalled host. They now also take a gap that truly calls that host `late`. Both still fail on any other gap.

## The review

A reviewer who wrote none of it found two false `complete`s, [one here](bugs/a-lift-could-reach-a-seal-that-it-had-not-checked.md#what-the-fix-broke) and [one in the ring](bugs/a-drop-during-a-commit-left-its-trace-complete.md). 5,300 random histories with one real agent showed no other.
Two more were mended from reading alone, and have no test: a seal that joined a cohort after one of its hosts had left was never judged again for that host, and a full table of held traces lifted the ones that it left out.

The reviewer then removed 36 guards one at a time, and the scripted tests caught 17. Four of the rest gave a false `complete`, and now have tests. No scripted test holds these:

| Where | Guards |
| --- | --- |
| `amend`, `amendable` | The search has reached the naming round; every doubt has expired; every gap comes from the search; routes, where only the naming round had a stock SDK |
| `liftable` | The round is old enough for its answers to be kept; a revisit's round watched the trace |
| `Silences` | A cohort's time is its earliest; an answer that a cohort awaits outlasts a hold on lifts |
| Others | A batch with over 64 late hosts is reopened; a silent host is waited for only on its stream's link |

The proof's model check does not call `Search::conclude`. A lift ignores a host's word that it has had nothing new, so a late host that remembers only seconds gets an `evicted` doubt where a prompt one would get none.

On 73e42291's release build, the 22 earlier scripts for false `complete`s, lost entries and overload pass on real processes. No new tester has tried the design.
