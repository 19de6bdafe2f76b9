# A request that found a table full fired nothing, and nothing counted it

**Found by** a review of the manual's stated limits.

**How it showed.** By reading: a visit past the table of visits in flight gets no `crash` or `still_open`, and a request past the table of operations is never slow. No figure showed either.

**Cause.** Both tables left the entry out without a word.

**Fix.** `untracked_visits_total` and `unjudged_requests_total` count them. Test: `visits_and_operations_that_find_their_table_full_are_counted`.

The table also notes when each process first had a visit turned away. If that process dies, the agent reads the blocks since then, and each Begin with no End fires `crash` and gets its mark.
Test: `a_death_fires_for_every_open_visit`.

**Cost.** Such a death reads up to the whole pool on the agent's one thread. No other death reads more than before.

**Hangs.** The table also notes when visits were turned away. Half a horizon later the agent reads the blocks since then, and each request with no End fires `still_open`, unless its trace is flagged already.
Reading at every sweep was too dear, so it reads at most four times in half a horizon, and only after the table was full. Such a hang fires up to a quarter later than another. The reading was not timed.
Test: `every_request_that_hangs_fires`.
