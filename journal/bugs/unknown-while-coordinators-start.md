# A pending trace read `unknown` while the coordinators came back

**Found by** a tester of histories. Every coordinator was down as requests failed, and they were started 0.1 to 0.3 s apart.

**Cause,** by reading. The first coordinator denied a trace as soon as every host had dialled it. A host may by then have offered it only to a peer that the store could not ask yet.

**Fix.** A coordinator that joins a running cluster denies nothing for 1.3 s, by when a host has offered such a trigger to another.

**Test.** `a_new_coordinator_denies_no_trace_while_its_hosts_may_still_offer_it_to_a_peer_that_has_yet_to_start`.

**Cost.** A read of an absent trace waits out that time. The store waits longer than that for a coordinator before it answers 503.
