# A Go server without `Handler` passed for an outside API

**Found by** a review of the promises.

**How it showed.** Its spans began traces of their own, and its caller's trace was `complete` without them.

**Cause.** Nothing read the request's headers, and the host still vouched.

**First fix.** net/http puts its server in each request's context. A span that begins a trace in the context of a server that has never read trace headers is a loss, which the host reports.

**Rejected.** Reporting the process as unfit would leave the host `unverified` for a week after one early health check. Comparing the process's listening sockets with its handlers would blame every metrics port.

## What the first fix broke

Its tester probed an unwrapped health port, whose check makes a span, every 5 s. No trace in the fleet was then `complete`.

**Wrong guess.** That a span's context does not lead to the request's headers. It has the server, the server lists its connections, and each of those has its request, whose context is an ancestor of the span's.
The plug-in now parses the headers again from that connection's read buffer. Reading the request's own map would be simpler, but a handler that changed it in another goroutine would kill the process.
A probe then records nothing. A caller in the fleet gets a visit that lacks a record, so only its own trace has a gap. That also covers one bare route beside wrapped ones.

**Cost.** Each such span looks through the server's connections.

**Tests.** `TestASpanInABareRouteIsAGapInItsCallersTraceAndAProbeIsNoLoss`, and `a_span_in_a_go_server_with_no_handler_is_a_gap_in_its_callers_trace_alone` on a cluster.

An HTTP/2 stream does not keep its request, so a probe there was still a loss. Its connection does keep the name of every header, and the plug-in now asks that connection's goroutine whether one was `traceparent`.
Only Go 1.26's own server is asked, since another might panic at the question. Any other still reports the loss. The test is `TestAnHTTP2ProbeOfABareServerIsNoLoss`.

## Fixed by the overlay

[The overlay](../go-overlay.md) replaced the fixes above and their tests. The test is now `a_go_server_with_no_handler_is_in_its_callers_trace`. What follows was open until then.

Over HTTP/2, one bare route beside wrapped ones is not noticed.

If the handler starts no span from its context, no code of the plug-in's sees the request (`a_go_server_with_no_handler_and_no_span_is_not_an_outside_api`).
net/http has one hook for every server, `testHookServerServe`. A program that set it through `go:linkname` was built, and the linker refused it.
From outside, such a server behind a TCP proxy and an outside API behind the same proxy leave the same records: a call, a reply with no trail, and no visit.
