# A fleet dialled relays to dead coordinators

**Found by** a zone's loss at full size. One survivor turned away 2,900 requests to relay in 5 s, each after a TLS handshake on the threads that serve its links. The tier stored about 2,000 traces a second for five seconds.

**Cause.** An agent asked a relay for a lost coordinator twice a second until that one lost its weight. A relay's own failure to dial it taught the agent nothing.

**Fix.** A coordinator that neither the agent nor a relay could dial is left alone for 5 s, or until it has weight again. The direct way is still tried.

**Result.** In one further run, on other machines, a survivor turned away about 950, and the first ten seconds stored 27,000 traces a second. The failover still failed later on.

**Cost.** A host that needs a relay can take 5 s longer to find a coordinator that has restarted without losing its weight.

**Test.** `a_coordinator_that_a_relay_cannot_dial_either_is_left_alone_for_a_while`. It was not run without the fix.
