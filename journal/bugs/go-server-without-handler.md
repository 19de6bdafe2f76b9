# A Go server without `Handler` passed for an outside API

**Found by** a review of the promises.

**How it showed.** Its spans began traces of their own, and its caller's trace was `complete` without them.

**Cause.** Nothing read the request's headers, and the host still vouched.

**Fix.** net/http puts its server in each request's context. A span that begins a trace in the context of a server that has never read trace headers is a loss, which the host reports.

**Rejected.** Reporting the process as unfit would leave the host `unverified` for a week after one early health check. Comparing the process's listening sockets with its handlers would blame every metrics port.

**Still open.** If the handler starts no span from that context, no code of the plug-in's sees the request (`known_issue_a_go_server_with_no_handler_and_no_span_is_not_an_outside_api`). Nor is one bare route noticed on a server whose other routes have `Handler`.

**Test.** `TestASpanInAServerThatReadsNoTraceHeadersIsALoss`.

## What the fix broke

Open. Its tester probed an unwrapped health port, whose check makes a span, every 5 s. No trace in the fleet was then `complete`. A span's context does not have the request's headers, so the plug-in cannot tell a probe from a traced call.
The fix stays, since a false `complete` is worse, and the process warns. The known issue is `a_probe_of_a_go_server_with_no_handler_is_no_loss`.
