# A rebooted host that had served the call was called a bystander

**Found by** the tester who checked the clients' record, on 0.6.0.

**Symptom.** A host rebooted together with a coordinator, and one of its two services was back first. Traces that had lost their only receiver there had a `remote` doubt.

**Cause.** A lost pool's services were only in a coordinator's memory. The new coordinator took the new pool's list for the host's.

**Fix.** For ten minutes after a coordinator learns of a lost pool that it never knew, that pool may have had any service. It also keeps the services of the pools that it did know, which it had noted only when it sealed a trace.

**Cost.** After both restart, a doubt of that host is `near` for every call that lacks a known receiver.

**Test.** `a_rebooted_host_may_have_run_any_service_if_the_coordinator_never_knew_its_lost_pool`.
