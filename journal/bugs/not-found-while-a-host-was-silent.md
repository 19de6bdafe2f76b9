# A trace that a silent host held was refused as `not_found`

**Found by** the history check. A request's only host was silent for over a minute after a manual trigger. The lookup then said that no host held the trace.

**Cause.** No reason said "cannot know". Ledgers are stored as rows of seven counts with no length, so adding one looked like a change of format.

**Fix.** The reason `unreachable`, given while any host that may return has not answered. A row that counts one begins with a mark that no count reaches, and every
other row is stored as before.

**Tests.** `a_trace_that_a_silent_host_may_hold_is_refused_as_unreachable`, and the one in `crates/model/src/by_reason.rs`.

**Not chosen.** Storing an empty trace with a gap would keep the 10 s, but would store every mistyped ID while any host is down.

**Cost.** These refusals raise the alerts that `not_found` does not. The trigger is still pending for its 60 s.
