# A Rust task in a DEBUG span made untraced calls

**Found by** a tester of the clients.

**How it showed.** A handler spawned `call().in_current_span()` under a DEBUG span, which is what tower-http's `TraceLayer` makes by default. Both of two traces were `complete` without the callee's host.

**Cause.** Such a span is not recorded, and with no recorded `tracing` ancestor nothing was current in its task. An earlier fix gave its `tracing` spans and events a way back to the trace, and missed the SDK's own `span` and `current`, which the client layer uses.

**Fix.** Entering such a span notes that way back. `span` and `current` use it when nothing is recording, and begin a late visit.
Beginning the visit on entry was ruled out: a connection's task is entered at each poll, and would make a visit each time.

**Test.** `a_call_from_a_task_in_a_debug_span_directly_under_the_request_is_in_its_trace` failed without the fix.

**Cost.** One allocation for each poll of such a task. Inside a visit, `span` and `current` have one more branch. Neither was measured.
