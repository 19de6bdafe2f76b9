# An unverified gap denied the trace's own spans, and misdated a loss

**Found by** a tester who used the page in a browser on the demo.

**How it showed.** For a request with its own `traceparent` through a dead host, the gap said "nothing names this host". A pool that was lost six minutes
after the request was "lost about then".

**Cause.** One fixed text served every host that could not answer the roll call in full, and the page added one of its own. Both assumed that the host
has no spans in the trace, and that the loss was near the request. But any loss between the request and its collection counts.

**Wrong guesses.** Killing the entry's, a middle or the last host's agent, with and without a `traceparent`, always gave a right `unreachable` gap. The
contradiction showed where the host already had spans in the trace, as with a `traceparent` that is sent twice.

**Fix.** The texts say only that the host may hold spans that the trace lacks. A lost pool is dated by when the host's next pool was made, on the store's clock.
A gap that stands for many hosts gives the latest of their times.

**Tests.** The last two in `crates/api/web/test/trace.test.js`.

**Cost.** One formatted string for each such gap. Stored revisions keep their old words.
