# gRPC calls that a connection's age cuts off fire no error

**Found by** the tester of the clients. The client got UNAVAILABLE when the grace ended. None of 16 such calls fired an error in Python, and none of 8 in Java. Go and Node were right. **Not fixed, and no fix was built.**

**Cause,** by reading. The handler sees only a cancellation. Python's `rpc_stops.py` blames the server only during `stop`, and Java's `CallEnds` only for `shutdownNow`.

**Test.** `known_issue_a_python_call_that_its_connections_age_cuts_off_has_failed`. Java has none.

**Java is fixed:** such a call [fires `aborted`](../java-reports-endings.md), as `a_call_that_its_connections_age_cuts_off_is_undecided` shows.
