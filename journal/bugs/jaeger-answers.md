# Jaeger's APIs miscounted large traces, and put the verdict on the wrong span

**Found by** a tester of the connectors, in three scripts and two leads.

**How it showed.** A whole trace of 6,001 spans had no errors and 5,000 orphans in its summary, and a search listed it without its root. With a
parent from outside the fleet, the verdict and the gaps sat on a child. A link marked `child_of` became `FOLLOWS_FROM`. `maxDuration=0s` found
nothing, and the lists of services, operations and dependencies dropped the warning of a search that had missed a shard.

**Cause.** Everything read a trace's first 5,000 spans, and a root ends last, so it is stored last. The top span was the first without a parent, or
else simply the first.

**Fix.** Summaries and dependencies count every span, keeping only each one's parent and service. A search result reads the whole trace, and writes
4,999 spans and the top one. The top is chosen in one pass, since spans are streamed: no parent, then the entry's service and name, then the longest.
Asking whether a span's parent is in the trace would be exact, but needs all the spans before the first is written.

**Tests.** `a_large_trace_is_summed_up_whole_and_listed_with_its_root`, `the_verdict_is_on_the_entry_whose_parent_is_outside_the_fleet`,
`a_link_that_says_child_of_names_a_parent` and `lists_from_a_search_that_was_not_whole_say_so`.

**Cost.** A Jaeger search that finds a giant reads all of it. That was not measured.
