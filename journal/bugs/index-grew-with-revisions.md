# The search index grew with every revision

Found by a tester of the API. Twenty traces of 10,000 spans each gained one span a second. After 49 revisions `search/` had
over 220 MiB and everything else 24 MiB, and with `--max-disk 256MiB` a new failure was refused.

**Cause.** Each revision's row had a copy of the filters of all its trace's earlier entries. Reading the code showed the same
in the term index, which listed all the earlier terms again under each segment that held a revision.

**Fix.** A second revision still copies, since that is the common case and at most doubles a trace's filters. A later one copies
only if the earlier filters are at most 2 KiB larger than its own. Otherwise its row passes every term, and the search
reads the filters from the trace's own entries. The term index lists up to 3 MiB of filters' worth of inherited terms for a segment,
and past that marks the segment as one that no search may skip. The tester's case now leaves under 1 MiB.

The tester proposed rows that point to earlier filters. I did not build that: the earlier rows lie in segments that a search may
have skipped by time or by term, so it needs a further table from each trace to its rows.

**Cost.** Such a trace is a candidate for every search that scans its segment, and costs a read of its filters. Segments have a new
format and are rebuilt once, with the term index. Three tests had filled segments by way of the copies, and now use large filters.

**Tests.** `small_revisions_of_a_large_trace_add_little_to_the_index`, and
`a_segment_lists_a_bounded_part_of_what_it_inherits_and_is_still_searched_for_the_rest`.
