# An upgrade through undici kept its visit open

**Found by** a review, after the same bug in `node:http`.

**How it showed.** A request that opened a `WebSocket` had an unanswered call, and a span that never ended.

**Cause.** undici publishes nothing for an upgrade, so neither the stock instrumentation nor the plug-in saw its answer.

**Fix.** The plug-in wraps the upgrade method of such a request, records the reply, and ends the span.

**Test.** `a call through undici that is answered by an upgrade has its reply, and ends` in `plugins/node/test/visits.test.js`.

**Cost.** The application's exporters now get that span too.
