# An emptied ring forgot its open visits

**Symptom.** A process whose ring had been truncated died later, and the visits that had been open since before the truncation fired no `crash`.
The shared case for a harmed spool found it once Node wrote to a ring. It had never run for Python or Rust.

**Cause.** A replacement ring took its table of open visits from the old ring, which was all zeros.

**Fix.** Each slot has a backup in the process's own memory, from which a ruined ring's replacement is filled. That costs a visit five more stores, on one cache line.
Having each plug-in list its visits again would have cost nothing, and left the Rust SDK out.

**Test.** `a_spool_that_is_harmed_is_replaced` in `plugins/cases`, now for five languages.
