# Work after the reply left an `unanswered` gap

**Found by** a tester of the clients.

**How it showed.** A span that began after its request's visit had ended was stored, yet 10 of 10 traces stayed `partial`.

**Cause.** Its visit named a marked parent span and had no trail, so the proof asked for a caller. The proof knows visits and calls, and not
a plug-in's spans.

**Fix.** Late work names the earlier visit's ID as its parent, and the proof takes that visit, on the same host, as its cause. Visit IDs are
marked, so late work without its earlier visit is still a gap. Repeating the earlier visit's own parent and trail was considered, but then
late work could have stood in for a visit that was lost.

**Tests.** `late_work_needs_only_the_visit_that_it_came_from` in `crates/proof/src/shape.rs`, and `work after the end is a new visit` in
both plug-ins.
