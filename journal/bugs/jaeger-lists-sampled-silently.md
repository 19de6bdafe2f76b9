# Jaeger's lists did not say that they read only the newest traces

**Found by** a review of the manual's stated limits.

**How it showed.** With 1,001 traces in the range, `/dependencies` counted the calls of 1,000 and said nothing. A rare operation was missing
from `/operations` once its service had 200 newer traces.

**Cause.** `compat/survey.rs` passed on a search's failures, but not that it had stopped at its limit, nor that it had cut a trace at 5,000 spans.

**Fix.** Both bounds go under `warnings`, in both APIs.

**A wrong first plan.** The first API already had a place for caveats, `errors`. Grafana's data source reads that field of `/dependencies` and shows
no graph if it is set, and a fleet of any size always meets the bound. So the bounds have a field of their own, which Jaeger's page and Grafana do not show.

**Test.** `lists_that_come_from_only_some_traces_say_so`, seen to fail first. It also checks that exactly 200 and 1,000 traces get no warning.

**Cost.** None. Whole lists would need span names in the index.

**The same mistake, by another road.** The fix that [tells of an abandon's losses](abandon-hid-its-loss.md) put them under `errors`, for a whole retention. A tester of that fix saw it. They are now warnings too, and
that fix's test checks the list of services. Trace summaries now also say when they stopped at their limit.
