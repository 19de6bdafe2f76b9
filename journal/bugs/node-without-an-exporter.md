# Node recorded nothing with `OTEL_TRACES_EXPORTER=none`

**Found by** a tester of the clients.

**How it showed.** 0 of 10 failures were stored, 10 of 10 callers' traces were `complete` without the service, and nothing warned.

**Cause.** `NodeSDK` registers no provider if it has no span processor, and the plug-in only waited for one.

**Fix.** The plug-in gives such an SDK a processor that does nothing. Changing the variable would have sent spans to whatever the endpoint is, and children would inherit it.
Where the SDK cannot be patched, a propagator with no provider shows the case after a second or at the first request. The plug-in then warns and stops vouching.

**Test.** "an SDK whose exporter is turned off still records, and exports nothing" and "a server whose SDK has registered no provider warns, and does not vouch" failed without the fix.

**A regression,** which a tester of the fix found. That provider took the global place, so the API refused one that the application registered later, whose exporter got 0 of 10 spans. The stand-in now gives way, and its tracers pass their spans on: "an SDK without an exporter gives way to the application's own provider".
A first try watched reads of the API's `version`. It passed the test, but the tester's script has API 1.10, where redefining that property throws.
