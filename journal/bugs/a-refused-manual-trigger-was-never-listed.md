# A refused manual trigger was missing from a count that was called exact

**Found by** a tester who checked a record of clients' requests.

**How it showed.** A manual trigger came before its request, and was refused as `not_found`. The request then failed and was stored. The ledger called the manual trigger `merged`, and the trace neither listed nor counted it.

**Cause.** A host offers its refused triggers again once their trace is stored. Nothing did that for the API's.

**Fix.** The fleet keeps the API's last 10,000 refused triggers. A tally that finds one's trace stored makes it pending again, with its own time and cause, so a revision lists it. Its second outcome is not counted. The tally carries the triggers, so replicas need not agree on what they have kept.
Marking the count as inexact at the read was rejected: a refusal that reaches its shard just after the commit is never filed there.

**Test.** `a_refused_manual_trigger_is_handed_out_again_once_its_trace_is_stored_and_counts_once`, with the refusal before and after the commit.

**Cost.** It takes cluster version 11, and about 1 MB of the fleet's snapshot at most.
