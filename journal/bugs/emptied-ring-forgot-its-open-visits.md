# An emptied ring forgot its open visits

**Symptom.** A process whose ring had been truncated died later, and the visits that had been open since before the truncation fired no `crash`.
The shared case for a harmed spool found it once Node wrote to a ring. It had never run for Python or Rust.

**Cause.** A replacement ring took its table of open visits from the old ring, which was all zeros.

**Fix.** Each slot has a backup in the process's own memory, from which a ruined ring's replacement is filled. That costs a visit five more stores, on one cache line.
Having each plug-in list its visits again would have cost nothing, and left the Rust SDK out.

**The reverse.** The agent knows a process by its ring, so it took the end of a replaced ring for a death. A visit that was still open 10 s after a removal fired `crash`, and one that was open at a truncation
fired `outcome_lost`, though its process lived. The writer now keeps the old ring's lock, and its memory, until 10 s after the last of those visits. At a real death both rings end together, so the agent
closes a ruined one an audit later, after the one with the table.

**After a restart.** The next agent could not find a removed ring, and fired `outcome_lost` for a live process's visits, whose death then fired no `crash`. Node's spool of 0.5.0 had kept its name.
Once no agent reads the old ring and its records have been moved, the writer now puts an empty, locked ring under the old name. Any sooner, that ring would hide the loss of those records.

**A quick restart.** An agent that was back within the writer's 0.2 s still fired `outcome_lost`. One that finds a ring missing now waits 0.5 s for it before it serves. Serving meanwhile was weighed: the agent would have
to declare the loss at once, which puts those visits in doubt in any case. A ruined ring that a new agent finds now also closes an audit late, so that a death fires no `outcome_lost` beside its `crash`.
A writer that is stopped for all of that time leaves no sign of life, and its visits still fire.

**Tests.** `a_spool_that_is_harmed_is_replaced` in `plugins/cases`, now for five languages, `the_next_agent_finds_a_removed_ring_until_its_visits_have_ended`, and `a_replaced_ring_ends_only_after_the_visits_that_began_in_it`.
