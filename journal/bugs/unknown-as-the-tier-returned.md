# A pending trace read `unknown` as the coordinators came back

**Found by** a tester of the core. All coordinators were killed, a request failed, and they were started again. Reads went from 503 to `unknown` for 0.4 s, and then to 200.

**Cause.** A new coordinator said "not pending" before the agents had dialled it.

**Fix.** It holds a "no" back until every host has dialled, or for the 3 s that they are given.

**Test.** `a_new_coordinator_denies_no_trace_until_the_hosts_have_had_time_to_dial`.

**Cost.** Beside a dead host, an unknown ID gets 503 for a coordinator's first 3 s.
