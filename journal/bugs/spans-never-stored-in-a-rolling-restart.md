# Spans "never stored" in a starved rolling restart (not reproduced)

**Seen** once: `coordinator-rolling --hosts 40` reported 7 "spans of a live host never stored", at a load average of 141. The same seed passed later, and we found no log of that run.

**No cause was found.** The likeliest one is that the lab stopped looking before the spans were stored.

- The lab's last look is 30 s after the load ends.
- A stopping coordinator takes no offers, so late work goes to its peer. That answers `Unflagged` until the first revision is committed, and the host tries again after 1, 3, 7, 15 and 31 s. The revision then has its own wait of 5 s.
- In starved runs, first revisions came up to 63 s after their trigger.

| Attempt, on 64dd4f9f | Result |
| --- | --- |
| Six runs on two crowded cores, `--untimed`, with 64 MiB pools | Five passed. One had 23 traces still `pending` at the last look, and the ledger then counted 23 more as stored than the lab had found. It also had refusals, 20 untrue gaps and one trace that was not yet `complete`. It lost no span. |
| Four runs on one crowded core, with the last look moved to 240 s and a log of each look that lacked a live host's spans | All passed, and no look lacked any. The slowest traces took 40 to 53 s. |

**Ruled out by reading:**

| Case | Why nothing is lost |
| --- | --- |
| Records come while the seal is on its way. | The release names the bytes that the seal has, and the host offers the rest. |
| The coordinator exits with a settling or reopened trace, or before its releases leave. | Its hosts keep their pins and offer the trace as orphaned. The next coordinator calls the roll afresh. If the first seal was committed, the second loses its race and builds on it. |
| The next coordinator refuses that offer. | A host that another coordinator has asked or called keeps the pin, and offers it as late work. |
| A host gives up after 31 s of `Unflagged`. | It has noted no stored revision, so it claims the records at the next roll call or closing round. A seal that took over 10 s to commit has the roll called again. |

**One loss was possible.** That last revisit lived only in the sealer's memory, and a stopping coordinator makes none. A loss would need a record after the closing round, then a commit that takes over 31 s, and the sealer's exit before the revisit.
The heir's last look is skipped for a host that has kept its watches. No run has shown this, but a scripted test did.
The store now tells an heir when each first revision was committed, and the heir makes that revisit unless the sealer lived for 20 s more: `an_heir_looks_for_the_work_that_hosts_gave_up_while_a_first_revision_took_long_to_commit`.
