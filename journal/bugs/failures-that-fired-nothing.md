# Some failures fired nothing, or were not errors in search

**Found by** testers of the connectors and of reads.

**How it showed.** `error=true` with no status, and Envoy's `grpc.status_code`, stored nothing. A trace that failed by its HTTP or gRPC code was stored, but `error=true`
did not find it, and Jaeger's API marked no span. A Rust service's trigger for HTTP 502 had the label `upstream failed`.

**Cause.** "Failed" was written four times: in the trigger, the digest, the search terms and Jaeger's API. The Rust SDK fires with the status message alone.

**Fix.** All four call `has_failed`, which knows the two new marks. The agent labels the Rust SDK's trigger from its span, which a ring gives first. That also keeps a redacted message out of it.

**Tests.** `every_mark_of_failure_fires_and_is_an_error_in_search_and_in_jaeger`, `a_trigger_of_the_rust_sdk_takes_its_label_from_its_span`.

**Cost, and what is left.** Packing scans a span again if it has a status, an event or a status key. The filters of traces that were stored before lack the term, so
`error=true` finds those only by their status.

**A callee's reset.** A Node handler that destroyed its socket with its own call's `ECONNRESET` was taken for a client that had left. Node makes that error up, so it names no system call, and now fails the request:
`a response that is broken off with its callee's reset has failed`. A callee's reset that the kernel reported still looks like the client's.
