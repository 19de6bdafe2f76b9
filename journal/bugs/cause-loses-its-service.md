# A cause lost its service with its host's pool

**How it showed.** A trace blamed the service `customs` for an unanswered call. Its host then lost its pool, and the next revision blamed `host-3`.

**Cause.** Each revision named the dialled address afresh, by the services in the roster. A new pool lists none until its applications attach, and may then list others.

**Fix.** Where a cause is known only by its address, the service that the previous revision found for the same call stands. Keeping a host's former services
in the fleet was rejected: a coordinator that restarts would not have them, and the stored revision does. A first revision that is sealed while the list is empty still names the address.

**Test.** `a_cause_keeps_its_service_when_the_host_has_a_new_pool_with_other_services_or_none`.
