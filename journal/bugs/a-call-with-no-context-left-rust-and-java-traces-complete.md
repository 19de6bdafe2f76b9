# A call with no context left Rust's and Java's traces `complete`

**Found by** a tester of the clients. In Rust a handler awaited a plain `tokio::spawn` that made a call: 10 of 10 traces were `complete` without the callee. In Java the call came from a thread's thread, a thread's pool task, a `Timer` or `scheduleAtFixedRate`: 20 of 20.

**Cause.** Both saw the call and told nobody. Java's mark of the request that made a thread also lasted only one generation.

**Fix.** Java's threads inherit the mark. In both languages a call with no context moves a counter, and a visit that ends with another count than it began with gets one unanswered call. [The decision](../calls-with-no-owner.md) has the options.

**Cost.** Two reads of a counter for each visit. A poller that calls with no span of its own gives a needless gap to the requests that are open at that instant.

**Tests.** `a_call_with_no_context_gives_one_gap_to_each_visit_that_may_own_it`, `aCallWithNoContextGivesOneGapToEachRequestThatMayOwnIt` and `aThreadsThreadStillKnowsTheRequestThatMadeIt`.
