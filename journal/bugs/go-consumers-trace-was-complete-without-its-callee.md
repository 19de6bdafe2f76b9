# A Go consumer's or Fiber handler's trace was `complete` without its callee

**Found by** a tester of the clients: 20 of 20 calls with no context left no gap, from Fiber, a consumer, an outer gRPC interceptor and plain otelgrpc.

**Cause.** Only two hooks marked a goroutine as a request's.

**Fix.** [Each entry's span marks its goroutine](../go-stand-in-and-marks.md#every-entry-has-a-mark), and the hooks' own marking is deleted. A call in the context of an earlier request leaves a gap too.

**Tests.** `TestACallWithNoContextLeavesAGapInAnyKindOfEntry` and the three after it.
