# Node took some responses that it broke off for whole, or for their client's doing

**Found by** a tester of the clients (hapi), and a review (the reset).

**How it showed.** Nothing fired for a hapi stream that failed, nor for a socket that its handler destroyed with the reset of a call of its own.

**Cause.** hapi destroys a response and then ends it, and any ended response counted as whole. A reset from the kernel looks the same on a callee's connection as on the client's.

**Fix.** An end does not count if the socket was destroyed before it. An error belongs to the connection that had it first.

**Wrong guess.** That any error which an outgoing connection has is a callee's. A tester of the fix showed a proxy that passes its client's reset on to its call.

**Tests.** `…it is destroyed and then ended, as by hapi` and `a response that is broken off with a reset that the kernel gave…` in `plugins/node/test/visits.test.js`.

**Cost.** Each socket gets an `errorMonitor` listener, which does not handle its error.
