# A propagator that was listed twice counted each call twice

**Found by** a tester of the clients, as a lead.

**How it showed.** With `tracecontext` twice in `OTEL_PROPAGATORS`, whole traces had gaps.

**Cause.** Each use of the W3C propagator is a call, but only the last one's headers leave.

**Fix.** The Python and Node plug-ins keep only the last one in the global propagator's list.

**Test.** `test_a_propagator_that_is_listed_twice_makes_one_call`, and its twin in Node, failed without the fix.
