# A Go client with no `Transport`, or a new Java thread, left a trace `complete` without its callee

**Found by** a tester of the clients: 5 of 5 with `http.DefaultClient`, and 10 of 10 with `new Thread`.

**Cause.** Nothing recorded a call. In Go no span was made, and in Java the span had no parent.

**Fix.** Both now record a call that nothing answers, and warn once.

- Go puts an `httptrace` hook in each served request's context, which every net/http client calls. It counts the requests that leave with no `traceparent`. Wrapping `DefaultTransport` would have broken programs that assert its type, and missed other transports.
- In Java an inheritable thread-local notes the visit that made a thread. Handing on the context itself would put other requests' jobs in the trace, if the thread is a worker.

**What is left.** Some Go calls without the request's context. A Java thread whose first span starts after the request now records its call in a late visit.

**Cost.** In Go, a few allocations for each request and call. A library's own client now leaves a gap even if it calls an outside API.

**Tests.** `TestACallWithNoTraceHeadersIsUnanswered` and `aTraceThatBeginsInAThreadThatARequestMadeIsAnUnansweredCall`.

**What the fix broke.** Its tester found a gap in each request that queried Elasticsearch, whose client makes a span and sends no headers.
A request is now no call while its trace has an open query to a database that speaks HTTP: `TestOnlyAQueryOverHTTPExcusesACallWithNoTraceHeaders`. An untraced call at that same moment is missed.

**It also harmed applications,** as a tester of the clients found. `httptrace.WithClientTrace` chains the context's hooks into its argument. One that a service shared among its calls grew with each request, and the median went from 1 to 47 ms in 2,500.
The context now keeps its hooks from that function, which it knows by the stack. Each such context is taken for one call, and is a gap unless an inject that the hooks never saw makes up for it.
That costs a look at a few frames for each call, and a needless gap if a request sets hooks and calls nothing. The test is `TestAnApplicationsSharedClientTraceIsUnchangedAndHidesNoCall`.

**`http.Get` has no context,** so it was still missed. The default transport calls its `Proxy` function in the caller's goroutine, and the plug-in now wraps that function. An empty set of profile labels marks a request's goroutine and its children.
The test is `TestACallWithNeitherTransportNorContextLeavesAGapInItsOwnRequest`. It costs three small allocations for each request, and a gap for such a call to an outside API.
No fix is possible for a transport of the application's own, or for an HTTP/2 connection that is reused: no code of the plug-in's runs, so the records are those of a request that made no call.

**What those two fixes broke,** as their tester found.

- The hooks of `Transport` and `ReverseProxy` passed for calls, so a retry or an open breaker left a gap. Both are known to be new each time, and are chained again: `TestAProxyThatSendsNothingMakesNoCall`.
- One context with hooks made two calls, and the traced one hid the other. The default transport now reports it: `TestATracedCallHidesNoOtherUnderTheSameHooks`. Another transport's is still missed.
- Each `http.Get` looked through all open spans, which took 0.6 ms with 5,000. It is now one look-up.

A shared `ClientTrace` inside `Transport` also grew, by that transport's own hook, which is now hidden too. A refused connection there has a gap, since nothing shows that it was the first try.
