# An error on a Go middleware's own span no longer fired

**Found by** a tester of [the fix for a first step](go-first-step-became-the-request.md), before its release. A hand-written middleware read the headers and started a span with no kind. The handler gave that span the status Error and answered 200, as GraphQL does. 0 of 10 requests fired, against 10 in 0.8.0.

**Cause.** Only a server span could replace the stand-in. The middleware's span became a child, so its failure passed for a survived one.

**Fix.** The first span that starts straight from the request's headers, and is no call, passes its failure to the stand-in. Letting it replace the stand-in again would have given the request a first step's duration.

**Cost.** Nothing tells such a span from a handler's first internal step under a middleware that only reads the headers. That step's failure fires too, as in 0.8.0. The request has the plug-in's name, and the middleware's span is its child.

**Test.** `TestAMiddlewaresSpanOfNoKindFailsItsRequest`.
