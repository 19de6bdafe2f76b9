# A call that waited in an undici pool went into another request's trace

**Found by** a tester of the clients.

**How it showed.** With `new Agent({ connections: 4 })` and 20 failing requests at once, 16 traces were `complete` without their callee, and 4 held other requests' spans.

**Cause.** A pool makes its request only when a connection is free, in the async context of that connection's first user. The stock instrumentation takes its parent from there.

**Fix.** The plug-in notes the context when a pool is given a call, and restores it when a client takes that call.
The note is kept by the call's handler. Its options would not do, since an application may use one object for many calls. Nor would the public `dispatch`, which wraps the handler in undici 7.

**Test.** "a call that waits in an undici pool stays in its own request's trace" failed without the fix.

**The same kind.** A tester of the fix found that `RetryAgent` and the redirect interceptor sent their second call in the trace of the connection's first user, in 10 of 10 requests with no pool limit at all.
Their handlers now keep the context in which they were made. "undici's retry on an older connection stays in its own request's trace", and the same for a redirect, failed without that.

**What is left.** The call's span still begins when it leaves the queue.

**A bundled undici** loads no file of its own, so hooks on files missed it. Pools and clients are emitters, and the plug-in now finds their classes as `EventEmitter.init` runs, by the names of their symbols, which outlive a minifier.
The global dispatcher would not do, since it may be Node's own copy. Retry and redirect handlers are no emitters, so each request's response now runs in the context of that request. That costs up to three `context.with` a call.
"the pooled and redirected calls of a bundled undici stay in their own requests' traces" failed without this.
