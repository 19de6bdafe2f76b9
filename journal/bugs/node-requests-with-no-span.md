# A Node request that the instrumentation never saw fired nothing

**Found by** a tester of the clients, with hapi and `Expect: 100-continue`, which curl sends for a large body.

**How it showed.** Of 10 requests that got a 500, none was stored or refused. Their callers' traces were `complete` without the host.

**Cause.** The stock instrumentation traces only a server's `request` event. Node emits `checkContinue` or `checkExpectation` in its place if the server listens for that, and `dropRequest` before its own 503. It never sees a `node:http2` server at all.

**Fix.** A hook beneath the instrumentation sends each of those events through it again as a `request`, and changes it back. A listener that then emits `request` itself passes the instrumentation by, unless the server has an `emit` of its own.
A `node:http2` server for which nothing has made a span gets one for each request as it ends, with a gap if its work began other traces. A span that began with the request would double the one that a framework then makes.

**Still open.** So a hang or a crash in such a server fires nothing, and work that follows its response leaves no gap.

**Tests.** `plugins/node/test/diverted.test.js` and `http2.test.js`.

**Cost.** The application's exporters get these spans too. The 400, 417 and other refusals that Node makes by itself have no span: no handler runs, and they are no failures.

**Since then** an HTTP/2 request's visit begins with its stream, and exporters do not get its span: see [Node's boundary](../node-reports-who-ended-a-response.md).
