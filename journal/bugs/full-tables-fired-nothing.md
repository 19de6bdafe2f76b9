# A request that found a table full fired nothing, and nothing counted it

**Found by** a review of the manual's stated limits.

**How it showed.** By reading: a visit past the table of visits in flight gets no `crash` or `still_open`, and a request past the table of operations is never slow. No figure showed either.

**Cause.** Both tables left the entry out without a word.

**Fix, in part.** `untracked_visits_total` and `unjudged_requests_total` count them. Test: `visits_and_operations_that_find_their_table_full_are_counted`.

**Still open.** The death of such a visit's process fires nothing: `known_issue_a_death_fires_for_every_open_visit`. The pool has the Begins, but finding them means reading all of it on the
agent's one thread. That was not tried.
