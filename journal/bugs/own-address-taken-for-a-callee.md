# A handler that injected its context was given its own address as a missing service

**Found by** a tester of the clients.

**How it showed.** A handler put its context on a job, and then failed. The cause was `missing`, with the server's own address.

**Cause.** Both plug-ins read the dialled address from whichever span was current. On a server's span that address is its own.

**Fix.** A call from a span that takes a request or a message names no address.

**Tests.** `a call from a … span does not name that span's own address`, in both plug-ins.
