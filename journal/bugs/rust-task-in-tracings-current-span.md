# A Rust task in `tracing`'s current span left its request

**Found by** a tester of the clients. **Not fixed.**

**How it showed.** A handler directly under `ServerLayer` ran `tokio::spawn(work().in_current_span())`. The task and its callee were in no trace of the request, which was `complete`.

**Cause.** The server layer's span is not a `tracing` span. The task got no span at all, or one from outside the layer, and nothing leads from either to the request.

**Ruled out, by reading; neither was built.**

- The layer could enter a `tracing` span of its own. That would show in each line of the application's log, and `Span::current().record(..)` would silently miss the outer span whose field it names. A filter by target would turn it off.
- The layer could note the request on the outer span. That span may be a connection's, and the task would then join whichever request came last.

**Test.** `known_issue_a_task_in_tracings_current_span_directly_under_the_server_layer_is_in_its_trace`.
