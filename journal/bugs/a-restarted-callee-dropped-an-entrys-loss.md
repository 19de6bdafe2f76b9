# A callee that had just restarted dropped an entry's loss

**Found by** two testers.

**How it showed.** An entry died during a rolling restart of the coordinators and of its callee's agent. 10 of 10 requests read `unknown`.

**Cause.** A new agent dropped a blind report, in case the silent host was restarting too. Nothing sent the report again.

**Fix.** The agent waits 20 s, and then acts on the report.

**Cost.** Those traces are stored 20 s later than others. An agent that is stopped after every coordinator, and returns over 20 s after its callees, has its last 30 s of requests stored as `undecided`. No coordinator heard it stop, so the records are those of a death. A lost failure is worse, so that stays a known issue, shown by `known_issue_an_agent_that_stops_after_its_coordinators_and_returns_late_fires_nothing`.

**Test.** `a_new_agent_acts_on_a_blind_report_once_the_silent_host_has_had_time_to_dial`.
