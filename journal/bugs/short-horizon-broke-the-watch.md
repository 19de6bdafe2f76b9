# A host with a short horizon ended the watch early

**Found by** the tester of the core, on 0.6.0.

**Symptom.** A host with `--horizon 15s` was restarting as 20 traces were sealed. They stated a watch of 66 s, and all stayed `complete` without a retry that reached that host after 48 s.

**Cause.** A seal takes its watch from the hosts that have answered. One that answered later watched for its own horizon, and then said that it had kept every watch.

**Fix.** Every host keeps a watch for at least the default horizon, which is the longest that a seal can state. That also covers a new host, an heir's replay and an agent that restarts with a shorter horizon.
Repeating rounds from the coordinator would have needed a case for each. The other direction was open too: with `--all-calls-direct`, hosts with a long horizon made a seal state more than its coordinator's 66 s.

**Cost.** Such a host's table of watches fills sooner. It then declines rounds, and is asked again every 4 s.

**Test.** `a_host_with_a_short_horizon_keeps_the_longest_watch_that_a_revision_can_state`.
