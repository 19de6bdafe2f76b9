# The Node plug-in was silently off when the SDK was an ES module

**Found by** a tester of the clients. With `--import` and version 1.10 of the API, kills and broken responses fired nothing, and the host made every trace `unverified`.

**Cause.** The plug-in patched the CommonJS copy of the API, and an `import` now gets another. The gRPC hooks patched a file of the instrumentation, which then is an ES module too.

**Fix.** It watches the global object that all copies share. The gRPC hooks now lie in `@grpc/grpc-js`, between the instrumentation and the handler.

**Test.** `an SDK that has a copy of the API to itself, as an ES module does, is joined all the same`. It loads the API twice, since the project's own tests run on 1.9.

**The same tester** found that a call which was answered by `101` had no reply, and so gave a false `unanswered` gap. No channel tells of an upgrade, so the request's `close` is watched:
`a call that is answered by an upgrade has its reply`.
