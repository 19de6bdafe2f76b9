# A service that answered was said not to have

**Found by** a tester who used the page as a new user would, on `up --demo --incidents`. Only the service's agent was dead.

**Cause.** A gap under a call made its callee `missing`, whatever the call's status. A 504 that it had sent read as "did not answer in time", and even a long call that succeeded was blamed for its caller's failure.

**Fix.** A call with a status or a reply names its callee with the basis `failure` or `wait`, and is never taken for one that was given up. The coordinator still turns the callee's address into its service.

**On the way.** Asking for a recorded reply failed for some splits into pieces: a stored digest forgets a call that was answered before its span came. A call that has not failed and has no open request counts as answered.

**Test.** `a_service_that_answered_is_not_missing_though_its_spans_are`.
