# Answered calls left an `unanswered` gap

**Found by** a tester of the clients.

**How it showed.** A gRPC call to an outside service, and each hit in an HTTP cache between two traced services, kept a whole trace
`partial`.

**Cause.** The plug-ins recorded replies only for HTTP. A cached response carried the trail of the miss, which named a host that had no
visit for this call.

**Fix.** A gRPC code that a client does not make up by itself is a reply, and so is the good end of a query that an SQL commenter made a
call. A reply's trail repeats 32 bits of the calling span's ID, and a caller ignores one that repeats another's.

**Tests.** `test_an_answer_from_outside_the_fleet_is_a_reply_with_no_trail` in Python, `a gRPC call that ends…` and `a cached reply's
trail…` in Node, and `a_cached_replys_trail_is_not_this_calls` in Rust.

**Cost.** 8 more characters in each reply's trail.
