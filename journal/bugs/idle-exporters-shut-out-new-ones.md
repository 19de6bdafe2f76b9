# Idle OTLP connections shut out new ones

**How it showed.** Beside 1,024 worker processes that each kept a connection, a further export timed out after 10 s. Its failure was lost, and no metric showed that.

**Cause.** A port served 1,024 connections, and left the rest in the listen queue. An exporter keeps its connection for good.

**Fix.** At the limit, the connection that has been idle longest is told to close, and is counted in `otlp_closed_connections_total`. A request in progress is answered first.
An idle gRPC client may never answer the GOAWAY, so a closing connection is dropped after a second without a request. Up to 1,024 may be closing at once.

**Rejected.** A higher limit only moves the fault. Answering 503 starves the same newcomers, since the idle ones never leave.

**What is left.** An exporter that sends just as its connection closes must retry, as with any HTTP server. With 2,048 requests all in progress, a new client waits for one to end.

**Test.** `idle_connections_make_way_for_new_ones_and_a_request_in_progress_is_spared`.
