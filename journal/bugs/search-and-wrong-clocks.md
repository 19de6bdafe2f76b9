# One wrong clock spoiled searches

Testers of the API and of outside products showed three effects of a host whose clock is ahead. Its traces filled every search of
the last minute, and flattened the timeline of kinds. A trace that entered there was missing from "the last hour". And since each
segment sorted first, every page scanned them all again, so paging stopped on a slow disk.

**Cause.** Rows were dated by the hosts' times alone.

**Fix.** A time more than a second after the commit is replaced by the store's. The start becomes 10 s before the first revision's commit.
With the commit's own time, such traces would still come before ones that began later, since a true start always precedes its commit.
A candidate used to be told from a trace's earlier life by its start, and is now told by its position.

**Cost.** For such a trace `time` and `last` can be before `start`. The tests' store now dates a commit no earlier than its seals, and two
benchmarks' made-up traces moved from the future to the past.

**Test.** `a_trace_from_the_future_is_found_and_counted_when_it_was_stored`.

Reading the code showed that a clock that is behind stops paging in the same way, since it widens every segment's range. A segment now keeps up to 16
stretches of time, and a page sorts segments by the stretch that it has reached. Test:
`a_later_page_does_not_scan_newer_segments_for_the_sake_of_a_clock_that_is_behind`.

## A clock that is behind

To the store, its trace looks like one that waited out an outage, and moving those to their commit's time would put a real failure at the
wrong hour. So a recent search missed it. The coordinator already measures each agent's clock, so the headline now carries the offset
of its own host, and the note's outline is corrected by it. A later revision with the same start keeps the first offset, since the clock may
have been set right meanwhile.

Putting the triggers' times on the store's clock would have needed no new format. But the trace would then seem to last a day, and match
every search of that day.

**Cost.** Pack format 5, a byte longer for each revision. Formats 2 to 4 are read as they are.

**Tests.** `a_trace_whose_hosts_clocks_are_all_behind_is_found_at_its_true_time` and `only_clocks_that_surely_differ_are_moved`.
