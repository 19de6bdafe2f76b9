# A task that was given a context lost its `tracing` events

**Found by** a tester of the clients.

**How it showed.** In the manual's own `tokio::spawn(work.in_span(current()))`, every `info!` and `error!` was missing from a `complete` trace, with no count.

**Cause.** The event was added to the current span. A span that is made from a context has no record of its own, so the edit did nothing.

**Fix.** There the event gets a child span, named `event`. As under the server layer, an ERROR event fails nothing.

**Test.** `an_event_of_a_task_that_has_only_a_context_is_kept` failed without the fix.
