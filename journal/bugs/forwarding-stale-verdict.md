# The backend kept a stale verdict

**Found by** a tester of the connectors.

**How it showed.** Revision 1 was `unverified` beside a paused host, revision 2 was `complete`, and the backend never heard of it.

**Cause.** The verdict travels in the resource of new spans, and that revision had none.

**Fix.** Such a revision sends one span of no length, `backtrail.revision`, under a service of its own. Sending one of the request's
spans again was rejected: a backend that removes duplicates may keep the old copy, and one that does not shows the span twice.

**Test.** `a_revision_with_no_new_span_still_brings_its_verdict`.

**Cost.** Forwarded traces can have a span that the application did not make.
