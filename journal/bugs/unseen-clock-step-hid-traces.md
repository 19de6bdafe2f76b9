# A clock step that no coordinator saw happen hid traces from searches

**Found by** a tester of the fixes to verdicts, who stepped an agent's clock with a preloaded library.

**How it showed.** In a quiet cluster a host's clock went back an hour, ten requests failed 30 s later, and `start=15m` found none. And ten requests with
right times were moved back an hour, when the clock went forward and the coordinators restarted before the requests were flagged.

**Cause.** A coordinator dated a step by the pong that showed it. An idle link has no pongs, so the step seemed to come after the request, and the clock
counted as unmeasured. A new coordinator knew of no step, and corrected old requests by the new offset.

**Fix.** The agent compares its two clocks on every turn, keeps the time of the last step in its pool, and sends it in each pong. A stall between
reading the two clocks looks like a step, and the agent reads them far more often than it pongs, so a jump that the next reading undoes is forgotten.

**Tests.** `a_clock_that_is_stepped_after_a_request_does_not_move_its_trace` and `a_clock_that_was_stepped_in_a_quiet_time_is_allowed_for` both fail when the
pong's new field is ignored. The agent's part is in `a_pong_says_when_the_wall_clock_was_stepped_even_after_a_restart`.

**Cost.** A new format of the pool, and a field in the pong. A request that began before a step keeps its host's own times.
