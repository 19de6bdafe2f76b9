# The inventory, and a roster in doubt

**The problem.** A roll call asks the hosts of the roster, and the roster had two holes. A host whose agent had never connected was in no verdict. And a restored store did not know the
hosts that had joined since its backup: `a_host_that_is_down_across_a_restore_of_the_store_is_not_missed` got `complete` with 2 of 3 spans. The other way round, a dead host put every trace in doubt until a person removed it.

No observation can close either hole, since a missing host sends nothing. All three need a declaration.

## Where the doubt lives

| Option | Why not |
| --- | --- |
| A flag in each sync's answer, and a new obligation in the proof | A confirmation must clear only later requests, so the flag needs a date, and each coordinator needs code to age it. The roster's entries have all that. |
| Expected hosts as rows of the store's `hosts`, with a zero epoch | Their first registration would count as a lost pool, in the ledger and in every gap. A host that had said goodbye would lose that. |
| **A table beside `hosts`, which adds entries to the roster** | Chosen. The coordinator treats an expected host like one that has been silent for five minutes: it is listed, and nothing waits for it. The proof is unchanged, and the coordinator changes in three lines. |

An unconfirmed roster is one more expected host, with a name that no inventory may have. So any inventory confirms the roster, and a fleet that sends one needs no person after a restore.

## Choices at the edges

- **A host that is up when an inventory drops it.** A machine that died a second ago is still `up` for 15 s, and the usual inventory comes just then. Removing it at once would take a live host out of the
  roster until it registered again. Removing it whenever it later falls silent would clear a live host that a stale inventory lacks, as soon as it was cut off. So it is removed only if it is never heard again.
- **A goodbye from a host that is still named.** An orchestrator drops a machine up to minutes after it has shut down, so doubting it at once would undo every clean departure. Believing it for good would miss a machine that
  has rebooted without its agent. It is believed for five minutes.
- **The roster's version after a restore.** The version goes back with the backup, and the doubt raises it by one. If one host had joined since, a running coordinator would hold that very number and not read the roster. The doubt therefore raises the version to the time of day.
- **A goodbye in a backup.** Its host may have returned since and be down now. The first inventory after a restore would have confirmed the roster and believed that goodbye for up to five minutes, so it expects every named host that is not in the fleet.
- **Many drops at once** are checked in the API, against a current read, and not in the log. Two inventories that race can each pass by the same roster; each is still within the limit.
