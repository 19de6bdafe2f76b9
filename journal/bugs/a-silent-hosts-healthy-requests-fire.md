# A silent host's healthy requests fire `entry_lost`

**Found by** a review of docs/promises.md, which three fixes for lost failures had narrowed. **Fixed** by [a time in each call and two new classes](../what-a-lost-entry-can-show.md).

**How it shows.** A host that no coordinator hears goes on serving. Its healthy requests are stored as `slow` if it falls idle or moves to a new pool within a minute, or if its calls have no trail.

**Cause.** A trail has no time, so calls that end look like a dead host's that drain from a backlog. A call with no trail does not show that its caller lives.

**Why the fixes stayed.** The callee gets the same records from the old pool in both cases. Undoing them would lose a dead entry's failures again.

**Tests.** The two that begin with `a_silent_host_that_serves_on`, and `a_paused_agents_healthy_request_is_undecided_and_then_cleared`.
