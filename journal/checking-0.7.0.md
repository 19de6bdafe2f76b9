# Checking 0.7.0

Three testers tried 0.6.0 afresh: the core with a record of requests, the clients, and the operator's tools. They found 7, 7 and 10 new bugs. Six more then each tried to break one group of fixes.

| Group | Finds | Caused by the fixes | What held |
| --- | --- | --- | --- |
| Keys, redaction and the chart | 7 | 3, and one made worse | Rolling from 0.6.0 over TLS, with a rotation, a revocation and a rollback |
| Plug-ins and the SDK | 9 | 7 | Five languages under faults, on this agent and on 0.6.0's |
| Verdicts and triggers | 2 | 0 | Two histories under faults, and a loaded roll from 0.6.0 in two orders |
| The store | 4 | 1, and one in new code | Rolling forth, back and forth and raising the version, with none of 9,144 traces lost |
| On-call's answers | 7 | 4 | Baselines, searches of hosts and rates in five mixes with 0.6.0 |
| The last fixes to watches and to the choice of cluster | 2 | 1 | Three runs of watches under cuts, kills and leaving hosts |

So about half of those finds came from the fixes themselves. Most fixes to a missed failure first made some healthy request fire.

## What the fixes cost

[The storm at 200 hosts](../docs/performance.md#the-storm-on-one-machine) kept its rate, with nothing refused and collection within 0.6.0's range or just under it. Agents took 1.28 times the CPU.
The likely causes are redaction, which the lab's agents now have by default, and two more hashes for each request in the rates. Neither was timed alone.
One of three runs failed for one needless gap for a first export. That run had the longest wait for the machine's CPUs. No failover, churn or plug-in was timed.

## Not explained

`python3 -m checks run everything` with seed 2 gave 74 untrue `unverified (unreachable)` gaps and 3 late visits, on a crowded machine, part of the way through the fixes. Seed 3 passed, and seed 1 once had a visit that was stored after 12.3 s.
Nobody has shown whether 0.6.0 does the same.
