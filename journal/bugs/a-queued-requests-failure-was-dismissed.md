# A queued request's failure was dismissed

**Found by** a tester, with no fault. A request was queued over HTTP, and got a 500 two seconds later. All 20 were dismissed if their sender had also looked something up and got a 404, and all 20 if it had answered 401.

**Cause.** Any failed span on or beside the chain passed for the call that had seen the failure. The rule for spans beside it was meant for Zipkin, where a call has its callee's ID.

**Fix.** A Zipkin call counts only if it has the suspect's ID. Proof needs a failure in every span from the suspect up to a failed call. A failure that only a higher call saw is [presumed](../presumed-healthy.md), and fires if the suspect ended over a second after a request above it.
The search beside the chain had also walked the whole trace for each step. It is a binary search now.

**Cost.** About 12 bytes for each suspect. In a mesh whose sidecars show 200 for a failed RPC, survived errors are presumed, and those of a host whose clock is over a second ahead are stored.

**Test.** `only_the_traces_own_evidence_dismisses_a_trigger`.
