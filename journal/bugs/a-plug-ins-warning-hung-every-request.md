# A plug-in's warning hung every request

**Found by** a tester of the clients: 20 of 20 Go requests hung when the application's error handler posted over HTTP. The other cases were found by reading.

**Cause.** The plug-ins called the application's code while they held a lock.

| Where | Lock | Fix |
| --- | --- | --- |
| Go's warning of a plain call | a `sync.Once`, which the handler's own call entered again | The warning comes from another goroutine. A flag alone would not do: the call may come from a logger's hook, under the lock that the handler needs. |
| Go's and Python's warnings about the agent | the link's, which a flush takes | They are told after its release. |
| Python's spans for streams and held requests | the same, which a span processor's flush takes | A flush from inside a flush returns at once. |

Node has no lock, and Java's flush only queues a task.

**Tests.** `TestAnErrorHandlerMayMakeACallUnderALockThatTheWarnedCallHolds`, `TestAnErrorHandlerMayFlush` and `test_a_log_handler_and_a_span_processor_may_flush`.
