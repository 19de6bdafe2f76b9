# Open bugs that have no test yet

Each is in the README's known issues. No fix was tried for any of them.

| bug | found by | what is known |
| --- | --- | --- |
| After an abandon, an earlier revision passes as the latest, and search is silent. | A review of the stated limits, by reading | Nothing is left that names the lost revision. A 503 would hide every older trace from Jaeger and Tempo for a retention. |
| A trigger that died unreported, or a refusal past the queue's bound, reads `unknown`. | The same | No node has the ID. The ledger has the stretch of time or the count. |
| The first search after a restore lists shards as unreachable. | A tester of the operator's tools | That search is what finds the heads without bodies. Later ones are clean. |
| Late work takes about 12 s beside a host with a narrow link. | The history check, `agent-slow-dead` seed 901 | 3 of 3 runs, 0.4.0 among them. The cause is not known. |
| Errors are refused in a long overload. | The lab's `overload` on 32 quiet cores | 8 and 11 errors got `pin_space` in two runs. A third run collapsed, and left 10,187 traces neither stored nor refused. The causes are not known. |

Two more were seen once, and are not confirmed: a ledger that counted 359,191 stored against the lab's 359,189, and store nodes that grew from 379 to 508 MiB in a soak of 15 minutes.
[The runs](../suspicions-tried.md) are recorded with the other suspicions.
