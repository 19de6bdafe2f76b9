# A paused coordinator vetoed an entry's loss

**Found by** a tester.

**How it showed.** An entry's agent restarted while one of two coordinators was paused, and its machine died. 10 of 10 requests read `unknown`.

**Cause.** That coordinator had heard the former agent stop, and so reported nothing. Agents took that for a vote.

**Fix.** A coordinator tells hosts of an agent that stays stopped. It is then no witness against a checkpoint from over 2 s later.

**Cost.** Two small messages to each host for a stop of over 4 s.

**Test.** `a_coordinator_that_last_heard_an_earlier_agent_stop_is_no_witness` and `hosts_are_told_of_an_agent_that_stays_stopped_and_of_its_return`.
