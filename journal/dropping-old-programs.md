# Dropping the programs before 0.7.0

**The problem.** Each release runs beside the one before it, yet links still accepted 0.6.0, which nothing tested. A review listed the code that only such a peer needs.

**The choice.** `Version::OLDEST` was both the oldest version that a peer may speak and the version that a node writes by default. It now means only the first, and is 11.
Every greeting already says which side to upgrade, so a node of 0.6.0 gets that refusal with no new code.

We did not also raise the default. A folder or a backup of 0.6.0 opens at cluster version 10, and stays there until someone raises it. A raise at the first start would be new behaviour in the store's layouts, and would save only four conditions.

| Deleted | It served |
| --- | --- |
| `TELLS_IF_LISTED` and `TAKES_LINKED` | Peers that lack two messages about certificates |
| `CANNOT_VET` | Hosts that cannot vet a baseline. While one answered, the API took candidates that nobody had vouched for. |
| The indexer's look at its leader's terms | A leader of 0.6.0 |
| The ring's repeated resources | An agent of 0.5.0 |
| The manual's upgrade from 0.5.0 | That upgrade, which 0.6.0's own manual describes |

| Kept, though the review listed it | Why |
| --- | --- |
| The tests of version 11 in the agent's `renewal.rs` and `stopping.rs`, and the coordinator's `report.rs` | They test the cluster version, which stored data may still have at 10. |
| The two greetings' branches for 0.5.0 | They are the refusal. Without them such a peer gets a timeout. |
| The spool's test for a writer of 0.5.0 | A spool outlives its writer, and its sources would be read as open visits. |

**Checked** by rolling a loaded cluster from 0.7.0 to this build, back and forward (`upgrade-short` at 60 requests a second). The judge reported 53 wrong statuses, and the judge was wrong:
the two releases give a revision different fields, so it counted that revision twice. With that mended it found nothing. No program of 0.6.0 was run; its refusal is tested with its greeting's bytes.

The store's `twins.rs` was deleted too, and then put back. A reviewer showed that it serves a pool, which outlives the 0.6.0 program that took it over. Without it the ledger would count that pool's earlier triggers twice.
