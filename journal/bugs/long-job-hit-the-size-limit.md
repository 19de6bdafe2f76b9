# A long job reached the size limit on copies of its own spans

**Found by** a tester of agents and coordinators.

**How it showed.** A flagged job had 1 GB of spans and added one a second. Revision 9 closed the trace, and the job's end and failure were never stored.

**Cause.** Each revision pulls a running visit from its start, and only whole visits were left out. The copies were stored, and counted towards 8 GiB.

**Fix.** A pin remembers how much of its stream a revision has taken, and marks the pieces inside that as repeats. The coordinator drops a repeat's spans, as far as the stored revision
has that many of their visit. A change of redaction ends the marks.

Skipping by the stored count alone needs nothing from the agent, but is wrong once a host has evicted a stored start: it would skip new spans.

**Tests.** `the_stored_start_of_a_running_visit_is_called_a_repeat`, `a_later_revision_of_a_running_visit_keeps_only_the_spans_that_the_store_lacks`.

**What is left.** The repeats still cross the link. A restart of the agent costs one whole copy.
