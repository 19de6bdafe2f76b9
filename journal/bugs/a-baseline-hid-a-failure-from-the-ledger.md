# A failure that a baseline took first was never counted as stored

**Found by** a tester of the answers.

**How it showed.** 20 requests were sampled for a baseline and then failed. They were stored as errors, and the ledger had them all as `merged`.

**Cause.** A trace counted for its first trigger, in its first revision. The ledger leaves out a baseline's trigger, so such a trace counted for none.

**Fix.** Any other trigger takes a baseline's place as the one that stores the trace. If the baseline is stored already, the next revision names that trigger, and the tally reads every revision that names one. That revision's skeleton has the new first trigger, so no later one names another.

**Test.** `a_failure_that_a_baseline_took_first_counts_as_stored_once`, with the baseline walking, settling and stored.

**A slip.** The store's own test named a trigger in both of a trace's revisions, which no coordinator does, and so counted double after this change. It now names it in the first or the second: `the_ledger_counts_each_trace_once_with_no_report_and_whichever_nodes_die`.
