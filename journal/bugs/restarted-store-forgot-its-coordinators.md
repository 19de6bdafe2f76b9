# A restarted store forgot that it had coordinators

**Found by** a tester who checked clients' histories.

**How it showed.** Every coordinator was down, and a request failed on a live host. Reads got 503, until all store nodes restarted. Then 9 of 9 reads over 45 s said `unknown` with no caveat. The trace was stored once a coordinator was back.

**Cause.** A node knew of coordinators only in memory, and took none for a store that never had any. The hosts did not count as silent either, since the fleet's clock stands still without coordinators.

**Fix.** The fleet's leader also says whether the roster has a host. If so, a node that could ask no coordinator answers 503. That also covers an outage of over a day, after which coordinators are no longer listed.

**Test.** `a_store_that_restarts_before_its_coordinators_does_not_take_them_to_say_no`, which failed without the fix.

**Cost.** A store that runs with no coordinator, as to read a backup, answers 503 for any ID that it lacks.
