# The page left out rare failures, and misdated its counts and rows

**Found by** a tester who used the page in a browser on the demo.

**How it showed.** With more than 50 causes in the range, a rare failure was missing from "What is going wrong", and the rows added up to less than the
total. "N traces since T" named a time before the count began. An old request that was triggered by hand was listed with the trigger's time.
A double click on *Older* added its rows twice.

**Cause.** The page sent no `limit`, so it got the 50 largest kinds. T was the start of the first bar, which is rounded down. The list showed the time
by which traces are sorted. Each click fetched the same page and appended it.

**Fix.** The page asks for 1,000 kinds. If that leaves any out, it asks for the failures by themselves, and says how many traces have no row. T is the
range's start, or the time that a count which ran out of time got back to. A row shows the request's start, with the sorting time beside it where they differ.
*Older* is disabled while its page loads. A search with no results no longer says that nothing was flagged while shards are out of reach.

**Tests.** The first four in `crates/api/web/test/search.test.js`, and `shards.test.js`. Each failed on the old page.

**Cost.** A refresh reads an example of up to 1,000 kinds in place of 50, and past that makes a second request.
