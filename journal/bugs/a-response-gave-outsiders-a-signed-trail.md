# A response gave outsiders a signed trail

**Found by** a tester of the clients, with go-zero's default middleware. 10 of 10 clients got a trail, their later 500s fired nothing, and no trace was `complete`. Python, Node and Java had the same mistake.

**Cause.** Each inject is a call. Two middlewares were spared by name.

**Fix.** Each hook that sees an HTTP response's header takes the `bt` member out of its `tracestate`. Python, Node and Java then answer the call that the member names, if it is among the visit's last 16 from a span that is no client's or producer's. Go knows the response's own header map, so it records no call at all.

Leaving such trails unsigned was rejected. Code that injects by hand under its server span makes real calls, whose callees would then fire for errors that the request survives.

**Cost.** Python reads each response's header names once more. Node and Java look only after such an inject.

**Still open.** No hook sees the header of gRPC's metadata, of Fiber, or of a Java server without the Java agent.

**Tests.** `test_an_inject_into_a_response_gives_no_trail_away_and_leaves_no_gap` and the next in `plugins/cases`.
