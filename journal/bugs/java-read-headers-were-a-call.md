# Reading a JDK request's headers counted as a call

**Found by** a tester of the Java and Go plug-ins.

**How it showed.** Whole traces had an `unanswered` gap if a request header was captured or logged.

**Cause.** The Java agent injects inside `HttpRequest.headers()`, under whatever span is current, and each `inject` was a call.

**Fix.** That instrumentation's `inject` is a call only in or under an HTTP client's span. A repeat in that span, before the answer, is the same call.

**Rejected.** That rule for every `inject`. A message may be sent from any span, and missing it would allow a false `complete`.

**Test.** `reading_the_headers_of_the_jdks_request_is_no_call`.
