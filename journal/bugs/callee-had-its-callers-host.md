# A service that did not answer was given its caller's host

**Found by** a tester who used the page as a new user would, on `up --demo --incidents`. The breakdown of "depots did not answer in time" named a host on which `depots` does not run.

**Cause.** Such a cause has the caller's span, and the breakdown read that span's resource.

**Fix.** It reads the callee's span if that is stored, and otherwise the caller's without its resource.

**Test.** `a_service_that_did_not_answer_does_not_get_its_callers_resource`.
