# A Rust consumer's failure fired nothing

**Found by** a tester of the clients.

**How it showed.** A consumer with a `tracing` span panicked while a task of its own still ran. Another logged an error inside a poll's span. 0 of 10 were stored.

**Cause.** A panic was seen only if the span closed during the unwinding, and the task's clone put that off. Inside a visit, a consumer's span was a plain child, and its `traceparent` was dropped.

**Fix.** Leaving a span during a panic fails it. A consumer's span with a `traceparent` begins a visit wherever it is, and so does a server's of another trace. One without is judged like an entry, as in the plug-ins.

**Test.** `a_panic_fails_a_tracing_span_that_a_task_keeps_open` and `a_consumers_span_fires_inside_another_span_and_in_its_messages_trace` failed without the fix.

**A regression,** which a tester of the fix found. A task that shares its consumer's span fails it by panicking, even if the consumer survives. A layer is not told which clone of a span was left, so the two cannot be told apart. The fix stays, since a lost failure is worse: `known_issue_a_consumer_that_survives_the_panic_of_a_task_in_its_span_does_not_fire`.
