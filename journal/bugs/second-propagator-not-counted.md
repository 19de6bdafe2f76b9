# Calls through a second copy of Node's propagator were not counted

**Found by** a tester of the clients.

**How it showed.** A library injected with its own copy of `@opentelemetry/core`, and 5 of 5 traces were `complete` without their callee.

**Cause.** Only the global propagator's class was patched.

**Fix.** The class is patched in each CommonJS file that defines it, as that loads. A second copy that is an ES module or lies in a bundle
is still missed; the roll call then finds its callee.

**Tests.** `a call through a second copy of the propagator is counted` in `plugins/node/test/visits.test.js`.

**Still open.** A bundled copy passes through no loader, and all that it calls of the API, exporters call too. So nothing tells its `inject` from a reading of the span. Counting calls by their `traceparent`
in `http` and `fetch` gains nothing, since their stock instrumentation injects again through the global propagator. Counting reads of a span's `traceState` would make a call of every export and log line,
and each would be a false gap.

**Fixed for a client's or producer's span** that no stock instrumentation made. A getter on its `traceState` knows `inject` by its caller's name. Each reading takes a stack trace, which is why other spans have no getter: each of their children would pay.
Tests: "a call through a bundled copy of the propagator is counted, and no other reading of its span's state", and for the rest `a_bundled_propagators_call_with_no_client_span_is_counted`.

**Since then** every span but a stock call has the getter, and a child's start takes no stack trace: see [Node's boundary](../node-reports-who-ended-a-response.md).
