# A Node trace was complete without a call that no instrumentation saw

**Found by** a tester of the clients, with real frameworks.

**How it showed.** An ES module imported `request` from `node:http` after Express, and got the unpatched one. 10 of 10 traces were `complete` without the callee.

**Cause.** The plug-in counted only uses of the propagator, though a diagnostics channel told it of each request that left.

**Fix.** A request of `node:http` or undici that leaves a visit with no `traceparent` is recorded as a call. Nothing can answer for it, so the trace has an `unanswered` gap, and the plug-in warns once. A request that is made with tracing suppressed, or that an instrumentation was told to ignore, is left alone.

**Test.** "one through an unpatched `http` is counted" and "one through an uninstrumented `fetch` is counted" failed without the fix.

**What is left.** The call still has no span and no headers, as with the stock SDK: the channel fires after the head is written. An instrumentation that is bundled cannot be seen to ignore a request, so that request leaves a gap too.
