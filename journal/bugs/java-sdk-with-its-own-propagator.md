# A hand-built Java SDK vouched without the plug-in's propagator

**Found by** a tester of the Java and Go plug-ins.

**How it showed.** With B3 alone, the callee began a new trace, and its callers' traces were `complete` without it.

**Cause.** `Backtrail.build` sees only the tracer provider, and nothing checked the propagators later.

**Fix.** A server span, or a span with a remote parent, that starts before the plug-in's propagator has read any request makes the host `unverified`.

**Rejected.** Probing the global propagator, as in Go. A hand-built SDK need not be global, and asking for the global one fixes it for good.

**Test.** `aHandBuiltSdkIsReportedIfARequestDoesNotPassThePropagator`.
