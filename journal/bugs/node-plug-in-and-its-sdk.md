# The Node plug-in traced itself, restarted a bundle, and misread early SDKs

**Found by** two testers of the clients.

**How it showed.** With the agent down, each try to reach it was a failed `tcp.connect` trace. A bundled application was started again in a
worker. With SDK 2.0.1, spans were stored twice and their IDs had no mark.

**Cause.** The plug-in avoided the instrumentation of `http`, and not that of `net`. Its worker ran `__filename`. It stamped copies in
`onEnding`, which that SDK never calls, and patched one tracer's ID generator, where that SDK has one for each.

**Fix.** Its requests are made with tracing suppressed, and its worker is a text. A processor ahead of all exporters stamps in `onEnd`, and
every tracer is patched. The first version of the worker took the body of a 503 for an introduction, which an existing test caught.

**Tests.** `requests to the agent are made with tracing suppressed` and `the first question to the agent does not run the plug-in's file…`
in `plugins/node/test/link.test.js`. No test installs the early SDK; the tester's case was run again.
