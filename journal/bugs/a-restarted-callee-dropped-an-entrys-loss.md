# A callee that had just restarted dropped an entry's loss

**Found by** two testers.

**How it showed.** An entry died during a rolling restart of the coordinators and of its callee's agent. 10 of 10 requests read `unknown`.

**Cause.** A new agent dropped a blind report, in case the silent host was restarting too. Nothing sent the report again.

**Fix.** The agent waits 20 s, and then acts on the report.

**Cost.** Those traces are stored 20 s later than others.

**Test.** `a_new_agent_acts_on_a_blind_report_once_the_silent_host_has_had_time_to_dial`.
