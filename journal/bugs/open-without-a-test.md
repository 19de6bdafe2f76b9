# Open bugs that have no test yet

Each is in the README's known issues. No fix was tried for any of them.

| bug | found by | what is known |
| --- | --- | --- |

Two more were seen once, and are not confirmed: a ledger that counted 359,191 stored against the lab's 359,189, and store nodes that grew from 379 to 508 MiB in a soak of 15 minutes.
[The runs](../suspicions-tried.md) are recorded with the other suspicions.
