# A goodbye that was passed on late removed a host that had joined again

**Found by** a tester of the core. A coordinator was paused while a host left, came back and died. When it woke, the host was `departed`, and new traces were `complete` without it.

**Cause.** A sync named only the host, so the store deregistered whatever it had. The coordinator also answered roll calls in the host's place from the moment that it read the goodbye.

**Fix.** A goodbye has its time and the number of its last status. The store's leader ignores one whose host has another pool or a later status, and tells the coordinator, which takes it back.
A goodbye that is read over a second late answers no roll call until the store has answered.

**Tests.** `a_goodbye_is_ignored_once_its_host_has_another_pool_or_a_later_status` and `a_goodbye_that_is_read_late_speaks_for_no_trace_until_the_store_has_taken_it`.

**Not chosen.** Waiting for the store at every goodbye would hold up all seals each time that a host is retired.

**Cost.** A late goodbye holds seals for one or two syncs. A host that leaves before its new pool has been registered stays listed.
