# One restart of a service ended its host's declared routes

**Found by** the tester of the core, on 0.6.0.

**Symptom.** A host had a stock service with a declared route, and a Rust service. After the latter was restarted once, every trace in the fleet was `unverified`.

**Cause.** A source with no process was either an exporter's or a dead process's. The agent gave both as its stock services, and kept both for as long as it had an exporter.

**Fix.** A source says whether its process has died, in the pool's journal too. Such a source is no stock service, and expires as on any other host.

**Test.** `the_service_of_a_process_that_has_died_is_no_stock_service`.
