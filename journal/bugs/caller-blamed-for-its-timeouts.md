# A healthy caller was blamed for calls that timed out

**Found by** a tester of the API's answers. `depots` hung. `routing` gave it three tries of 200 ms, or one after a query of 300 ms, and answered 504. The cause was `routing`.

**Cause.** A cancelled call has no error, and counted only if that one call took half of its caller's time.

**Fix.** The time runs from the first unanswered try of the same call. A quarter is enough if the caller's error is a status or a timeout. With less, the caller is named and the cause is `approximate`.
A reduction keeps the first and the last try, and keeps the open calls of kept spans before others.

**On the way.** Blaming the callee for every 504 is wrong: a deadline that a slow query has used up also cancels the next call.

A stock SDK records no calls, so its HTTP span with neither a status nor an error stands for a cancelled one. A span that was made by hand may look the same, so it explains only a timeout.

**Cost.** Up to two more spans in the digest of a piece with over three unanswered calls. One more scan of each stock client span in a collected trace.

**Test.** `crates/digest/tests/digest/blame.rs`.
