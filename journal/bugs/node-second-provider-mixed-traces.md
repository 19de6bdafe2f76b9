# A second Node SDK put one request's spans in another's trace

**Found by** a tester of the clients, with real frameworks.

**How it showed.** An application called `trace.disable()` and started a `NodeSDK` of its own. 23 of 40 traces then held another request's spans, 21 of them `complete`, and most failures fired nothing.

**Cause.** Each provider got a recorder of its own, which numbered its slots from 0. The native module has one table of slots for the thread, and a new span overwrote whatever its slot held. The `http` instrumentation kept the first provider's tracer, so both recorders were in use.

**Fix.** A thread has one recorder and one link, which every provider joins once. Replacing the first recorder would not do, since its tracers live on.

**The same kind.** The same provider could be registered twice, and the plug-in could be loaded twice. A second copy now does nothing. If a copy in another JavaScript context still asks for a slot that is in use, the native module refuses, and the loss is counted. A later provider that the plug-in cannot join makes the host `unverified`.

**Test.** "each span is recorded once, in its own trace, after a second provider", and the same after a second copy of the plug-in, failed without the fix. The case of one provider that is registered again passed before it.

**Cost.** A provider that has been replaced is never freed.
