# Open bugs that have no test yet

Each is in the README's known issues. No fix was tried for any of them.

| bug | found by | what is known |
| --- | --- | --- |
| Late work takes about 12 s beside a host with a narrow link. | The history check, `agent-slow-dead` seed 901 | 3 of 3 runs, 0.4.0 among them. The cause is not known. |
| Errors are refused in a long overload. | The lab's `overload` on 32 quiet cores | 8 and 11 errors got `pin_space` in two runs. A third run collapsed, and left 10,187 traces neither stored nor refused. The causes are not known. |

Two more were seen once, and are not confirmed: a ledger that counted 359,191 stored against the lab's 359,189, and store nodes that grew from 379 to 508 MiB in a soak of 15 minutes.
[The runs](../suspicions-tried.md) are recorded with the other suspicions.
