# A failed request read `unknown` while its host could not offer it

**Found by** a tester who checked a record of clients' requests.

**How it showed.** For up to 7 s after the only coordinator's cut had healed, failed requests read `unknown` with no caveat. Then they were stored.

**Cause.** The coordinator denied a trace as soon as it heard the store again, though its hosts' links were still stalled. The same held whenever one host was cut off or its agent was paused, for the 15 s that the store takes to call a host silent.

**Fix.** Each denial comes with the hosts that the coordinator has not heard for 1.5 s, or has heard again for under 1 s. The read lists them under `unreported`, with the caveat. They travel as a pack beside the answers, which a 0.6.0 store ignores.
Holding the denial back was rejected: one dead host would then turn every `unknown` into a 503.

**Test.** `a_denial_names_each_host_from_its_first_missed_heartbeat_until_it_has_caught_up` and `unknown_names_the_hosts_that_a_coordinator_does_not_hear`.
