# A Rust task in `tracing`'s current span left its request

**Found by** a tester of the clients.

**How it showed.** A handler directly under `ServerLayer` ran `tokio::spawn(work().in_current_span())`. The task and its callee were in no trace of the request, which was `complete`.

**Cause.** The server layer's span is not a `tracing` span. The task got no span at all, or one from outside the layer, and nothing leads from either to the request.

**Ruled out at first, by reading.**

- The layer could enter a `tracing` span of its own. That would show in each line of the application's log, and `Span::current().record(..)` would silently miss the outer span whose field it names. A filter by target would turn it off.
- The layer could note the request on the outer span. That span may be a connection's, and the task would then join whichever request came last.

**Fix.** The first of those after all, since a false `complete` is worse than a word in a log. The span exists only where a `TracingLayer` is installed, and `without_tracing_span` turns it off.

A plain `debug_span!` would have fixed little: the usual subscriber has a global filter at INFO, which disables it. So the span is made whatever the filters say. They are still asked first, so that a filter on the log's
layer hides it there. If that hides it from our own layer too, it is made again unasked. The test's five subscribers also showed that `all_roots` gave such a task a trace of its own, and that a recorded outer span would have adopted it.

A reload layer does not let a subscriber be asked for the layer inside it, so there the span was never made and the task was lost as before. Making a `TracingLayer` now also leaves a note on its recorder.

**Cost.** An empty request through the server layer took 1,430 ns with the span and 650 to 690 ns without it, in the test profile, as the best of 300 batches. Where no `TracingLayer` is installed, no difference showed. A release build was not measured.

Forwarding `record` calls to the outer span was weighed. It needs a copy of each outer span's metadata, and a log would print the fields twice.

**Test.** `a_task_in_tracings_current_span_directly_under_the_server_layer_is_in_its_trace`.
