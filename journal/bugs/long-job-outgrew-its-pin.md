# A long job's new spans were pulled and thrown away once it had outgrown its pin

**Found by** a tester of the core, with no fault. A flagged job recorded 2,401 spans in two minutes, on a small pool. Once its pin shed its oldest records no revision came until it ended.
1,818 spans were stored, and 1,354 counted.

**Cause.** A visit's records are known by their number, and the longest stream counts. A stream that has lost its start stops growing, so the trace seemed unchanged, and the host was told that it was stored.

**Fix.** A pin remembers how far it is stored by a place in its parts, which an eviction does not move, and no piece has both stored and new records. Where the repeats end, the coordinator
counts in the stored records that the host has shed. Spans from an evicting host that are newer than the last revision make a revision whatever the counts say.

**Tests.** `a_running_visit_that_has_shed_stored_spans_still_gets_revisions_with_its_new_ones`, and the agent's test of repeats.

**What is left.** An agent that restarts, or has shed every stored record, sends no repeats. Its spans are then stored, but `span_count` stays too low:
`known_issue_a_visit_that_has_shed_spans_is_counted_right_after_its_agent_restarts`.
The count needs to know which records of the stream are stored. Spans of a visit have no identity in a proof, to keep it small, and a restart rebuilds a pin's parts, so the saved place would mean nothing.
Saving a place that survives both a restart and the carrying of blocks would do. That changes the pool's format, and was not tried.
