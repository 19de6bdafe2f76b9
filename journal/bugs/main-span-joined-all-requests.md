# Under a `main` span, Python requests with no headers shared one trace

**Found by** a tester of the clients.

**How it showed.** uvicorn ran inside a span. Twenty-one requests with no `traceparent` all took that span's trace ID, so one failure shipped them all, and stayed `running`.

**Cause.** The plug-in cleared the context only for an ended request, or for headers that named another caller.

**Fix.** It also clears it when the current span belongs to no request. Node's instrumentation always starts from an empty context.

**Test.** `test_requests_with_no_headers_under_a_main_span_each_have_their_own_trace`.

**Cost.** An internal span that an application opens outside the instrumentation's middleware is no longer the request's parent. One of kind server still is.
