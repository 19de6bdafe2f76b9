# An exception that was handled around the event loop failed every gRPC request

**Found by** a tester of the clients. A server called `asyncio.run` in `except ImportError:`, and 50 of 50 good requests were stored as failed.

**Cause.** The Python plug-in took `sys.exc_info()` for the error that ends a span. That also gives one which a frame far below is handling.

**Fix.** It ignores the exception that was being handled when the span began, and one that was caught beneath the running task. The same goes for a call's failure to connect.

**Test.** `test_an_exception_that_is_handled_around_the_event_loop_fails_no_request`.
