# Gaps that claimed too little

| Found by | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| A tester of verdicts | A dialled host with a stock SDK was down, and the verdict was "nothing known to be missing". | Calls whose reply has no trail were left out, and that is every reply of a stock SDK. | On a host with a stock SDK such a call names the host. |
| A review of loosened tests, then a tester of agents and coordinators | A message still in its queue, beside a database call, was only `unverified`. | The database call took the one consumer, and both messages became ambiguous. | Only as many calls are ambiguous as receivers were guessed. |
| The same review | A doubt said `crashed` where the visit had been evicted. | A host got one cause, and a lost pool came first. | It gets both. |
| A review, from harsh seed 73011706 | A host first named after the last call was `running`. | It was asked and sealed in one tick. | It is waited for until the deadline. |

**Tests.** `witnesses.rs` among the coordinator's tests has the first three.

**Cost.** A call that failed to connect to a dead host with a stock SDK leaves the same record as one that was answered. So that host is `unreachable`, and not only
`unverified`, and the oracle accepts this.
