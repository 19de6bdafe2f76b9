# Failures under Node's spdy fire nothing

**Found by** a tester of the plug-ins: 0 of 10 responses with a 500 fired, as in 0.8.0.

**Cause.** spdy's server has an `emit` of its own, which passes by the one that the instrumentation wraps. The plug-in hears of the request, but adds a span only for `node:http2`.

**Still open (L6).** No fix was tried. One must mind that spdy sets `response._header` to `true`, where `httpFailure` expects text.

**Test.** `a_node_server_with_its_own_emit_records_its_failures` is expected to fail. It replaces a plain server's `emit`, so that the tests need no spdy.
