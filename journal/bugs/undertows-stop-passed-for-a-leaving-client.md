# Undertow's stop passed for a leaving client

**Found by** a test that failed now and then: in 1 of 12 runs on three busy cores, a download that Undertow's stop cut off fired nothing.

**Cause.** The plug-in blamed the client for a failed write on a connection that was still open. A stopping worker closes the socket first and tells the connection afterwards, so a write in between met both conditions.

**Fix.** A write that fails on such a connection while the worker is shutting down is the server's cut. Blaming the server for every write during a stop was tried first, and failed in 9 of 9 runs: Undertow also writes as it ends the exchanges of closed connections, whose side is unknown.

**Cost.** None.

**Test.** `test_a_stop_fires_for_each_response_that_is_not_whole[undertow]`, unchanged.
