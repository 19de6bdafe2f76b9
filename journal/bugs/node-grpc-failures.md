# A Node gRPC handler's failure fired nothing

**Found by** a tester of the clients.

**How it showed.** A handler gave its callback an error with no code, and nothing was stored or counted. One that threw gave a `still_open` trace with no spans.

**Cause.** The stock instrumentation sets a status only for an error with a code, and never ends the span of a handler that throws.

**Fix.** A stock gRPC server's span that ends with no code has failed. The plug-in wraps the call of the handler, and ends the span with `UNKNOWN` if it throws.

**Tests.** `a gRPC handler that … is recorded as its client saw it` in `plugins/node/test/visits.test.js`.

**Cost.** The application's exporters now get the span of a handler that threw. The wrapper needs the instrumentation's own CommonJS file, so a throw in a bundle is still missed.
