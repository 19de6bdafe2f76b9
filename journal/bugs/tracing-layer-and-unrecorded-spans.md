# The `tracing` layer lost a task's spans, and could deadlock

**Found by** two testers of the clients.

**How it showed.** A task in a `debug_span!` lost its INFO spans, and its trace was `complete`. `Span::record` hung for a value whose
`Display` logs.

**Cause.** Entering a span that is not recorded made nothing current. Values were formatted under the span's lock.

**Fix.** Such a span now stands for its nearest recorded ancestor. Directly under the server layer there is no such ancestor in `tracing`.
Holding the visit from there would keep it open for as long as a library's connection, so the span keeps only the IDs, and a recorded span
under it is late work: a visit of its own. So is an event there that has no recorded span, under the name of the task's span. Values are formatted before
the lock is taken.

**Tests.** `a_task_in_a_span_that_is_not_recorded_keeps_its_spans`, `an_event_of_a_task_in_a_debug_span_directly_under_the_request_is_kept` and `a_recorded_value_may_log_as_it_is_formatted` in
`crates/sdk/tests/layers.rs`.
