# A failure was posted while its spool was being made

**Found by** repeating the shared cases on a busy machine. A Java service that had found its agent's folder left its host `unverified`, with `no_counts`.

**Cause.** When a process met its first agent, the plug-in first allowed failures to be posted at once, and then made the spool. A request that failed between the two went over OTLP, which marks the host as having an exporter. Go had the same order.

**Fix.** Both allow those posts only once they know that the process has no spool.

**Test.** `test_a_span_from_before_the_agent_is_stored_once_though_an_exporter_sends_it_too` meets this only by chance. A pause of 0.7 s after each `rename`, from a preloaded library, showed it in Java before the fix and not after. Go's was found by reading.
Go's `TestNoFailureIsPostedWhileTheSpoolIsBeingMade` stops the link just after it has made the spool. Java's `aProcessThatGetsASpoolNeverLetsItsOutboxPostAFailure` checks that the posts were never allowed. Each fails without its fix.
