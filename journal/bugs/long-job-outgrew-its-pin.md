# A long job's new spans were pulled and thrown away once it had outgrown its pin

**Found by** a tester of the core, with no fault. A flagged job recorded 2,401 spans in two minutes, on a small pool. Once its pin shed its oldest records no revision came until it ended.
1,818 spans were stored, and 1,354 counted.

**Cause.** A visit's records are known by their number, and the longest stream counts. A stream that has lost its start stops growing, so the trace seemed unchanged, and the host was told that it was stored.

**Fix.** A pin remembers how far it is stored by a place in its parts, which an eviction does not move, and no piece has both stored and new records. Where the repeats end, the coordinator
counts in the stored records that the host has shed. Spans from an evicting host that are newer than the last revision make a revision whatever the counts say.

**Tests.** `a_running_visit_that_has_shed_stored_spans_still_gets_revisions_with_its_new_ones`, and the agent's test of repeats.

**The count was still too low** after a restart of the agent, a change of its rules, or once every stored record was shed, since the host then sent no repeats. A restart finds a pin's parts in another order, so the journal now
names the last stored part by its time and its first record. A place no longer depends on the rules, and a stream with nothing to repeat begins with an empty repeat. Tests:
`a_job_that_has_outgrown_its_pin_tells_stored_records_from_new_ones_after_a_restart`, the one after it, and `a_running_visit_that_has_shed_all_its_stored_spans_is_counted_right`.

A tester of that fix found that a restart forgot the job itself, since open visits are rebuilt from Begins, and its Begin had been shed. Its death then fired nothing. The journal now [keeps long visits](long-visits-were-forgotten.md):
`a_job_that_has_outgrown_its_pin_still_runs_after_restarts_and_fires_when_it_dies`.

**What is left.** A host that misses a release does not know how far it is stored, so the count can be off in either direction.
Every span is stored. An exact count would need each revision to keep each host's place, or an identity for each span, and proofs have neither, to stay small.
A read now says `span_count_is_approximate` for every later revision with a gap that such a host can have. That needs no new format and covers stored traces too, at the price of doubting some counts that are right.
Counting at each read was ruled out, since such a trace has over 143 MiB. The page and the command line had stopped reading at `span_count`, which could hide spans and failures, and now go by `more_spans`.
