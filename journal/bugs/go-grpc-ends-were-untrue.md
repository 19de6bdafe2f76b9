# In Go, a gRPC panic was recorded as OK, and an unknown method never ended

**Found by** a tester of the Java and Go plug-ins.

**How it showed.** A handler's panic killed its server, and nothing fired. Each call to a missing method kept its visit for ever, so memory grew and an orderly exit fired `crash`.

**Cause.** grpc-go sends `stats.End` from a deferred function, with no error as a panic unwinds. For an unknown method it sends none, though otelgrpc has begun a span.

**Fix.** A stats handler around otelgrpc's supplies the true end. A trailer with no `Begin` is `UNIMPLEMENTED`. If the client has left there is not even a trailer, so the call ends a second later.
An end with no error and no trailer, under `runtime.gopanic`, is `INTERNAL`. Its visit is held open, so that `crash` fires even at an inner service whose caller survives.

**Rejected.** A deferred check in the interceptors alone misses a panic in a codec or an earlier interceptor. `UnknownServiceHandler` would run the application's interceptors for unknown methods.
Taking "no trailer and a live context" for a panic has a race, since gRPC closes a stream before it cancels the context.

**Tests.** `a_grpc_handler_whose_panic_kills_its_server_has_failed_and_crashed`, the row `gRPC unknown method` in `plugins/cases/test_failures.py`, and `TestACallThatGRPCDropsWithoutAWordEndsAfterItsClientHasLeft`.

**Cost.** A context value and a cancellation callback for each call. Not measured.
