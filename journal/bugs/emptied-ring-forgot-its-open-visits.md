# An emptied ring forgot its open visits

**Symptom.** A process whose ring had been truncated died later, and the visits that had been open since before the truncation fired no `crash`.
The shared case for a harmed spool found it once Node wrote to a ring. It had never run for Python or Rust.

**Cause.** A replacement ring took its table of open visits from the old ring, which was all zeros.

**Fix.** Each slot has a backup in the process's own memory, from which a ruined ring's replacement is filled. That costs a visit five more stores, on one cache line.
Having each plug-in list its visits again would have cost nothing, and left the Rust SDK out.

**The reverse.** The agent knows a process by its ring, so it took the end of a replaced ring for a death. A visit that was still open 10 s after a removal fired `crash`, and one that was open at a truncation
fired `outcome_lost`, though its process lived. The writer now keeps the old ring's lock, and its memory, until 10 s after the last of those visits. At a real death both rings end together, so the agent
closes a ruined one an audit later, after the one with the table.

**Tests.** `a_spool_that_is_harmed_is_replaced` in `plugins/cases`, now for five languages, and `a_replaced_ring_ends_only_after_the_visits_that_began_in_it`.
