# A response that Go's `WriteTimeout` broke fired nothing

**Found by** a tester of the Java and Go plug-ins.

**How it showed.** The client got no response, or half of one, and nothing was stored.

**Cause.** net/http cancels the request's context when its own write fails, which the plug-in took for a client that had left. A small body fails only after its handler has returned.

**Fix.** A write that fails with a deadline fails the request. For the rest, `Handler` follows the deadline from the server's `WriteTimeout` and the handler's `SetWriteDeadline`.
A middleware further out may have lifted it unseen, so a late response is flushed to find out. Such a response is then chunked.
The status OK on a span also hid these failures and panics, since the SDK keeps it. The plug-in now records its own status.

**Still open.** `Handler` starts counting after any middleware outside it, so a small response that is late by less than that middleware's time is missed.

**Tests.** `TestAResponsePastTheWriteTimeoutHasFailedOnlyIfItsClientLacksIt`, over HTTP/1 and HTTP/2, and `TestTheStatusOKDoesNotHideAPanic`.

## What the fix broke

Open. Its tester lifted the deadline in a middleware outside `Handler`. Only a flush shows that, so a late response fires `failed` if it is empty or its writer cannot flush, and otherwise loses its `Content-Length`.
The fix stays, since a lost failure is worse than a needless trace. The known issue is `a_go_deadline_that_is_lifted_outside_handler_fails_no_request`.
