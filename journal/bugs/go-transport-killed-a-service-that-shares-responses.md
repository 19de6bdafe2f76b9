# Go's `Transport` killed a service whose client shares responses

**Found by** a tester of the clients. Over a singleflight base, the process died of `concurrent map writes` after 48 requests. With otelhttp it served 51,512.

**Cause.** `Transport` deleted the trail from the base's header map, even if that had none. The callers of a cache get shallow copies of one response.

**Fix.** The header is touched only if it has a trail, and is copied first unless the base is net/http's own. `btgrpc` copies metadata in the same way. The response itself is not copied, since net/http writes undeclared trailers into the original. The same service then served 30,909 requests in 40 s.

**Cost.** One copy of the header for each call inside the fleet, with a base of the application's own.

**Test.** `TestTransportLeavesAHeaderThatItsBaseSharesAlone`.
