# The digest dropped the span where a failure began

**Found by** a tester of reads and searches, twice. An exception that rose through 10 spans was put down to the eighth. Of 40
parallel calls, the first to fail was not followed into its callee.

**Cause.** A reduction ranked a chain of failures from its top and cut it at 8 or 24 links. It also preferred the longest
failures, though among parallel ones the shortest decides.

**Fix.** `chains.rs` follows each chain to its end. In a long one it keeps six links at each end, and gives the lower part a
new parent in the upper part, where the rule would pass through anyway. Of siblings it keeps the one that decides now, and the first and
the last to end. Failures whose parent is in another piece come before those under a span that succeeded.

**Tests.** `the_cause_is_the_end_of_a_chain_however_long` and `the_first_of_many_parallel_failures_is_the_cause`, in
`crates/digest/tests/digest/large.rs`. `plain.rs` compares the digest with the plain rule on 300 seeded traces, each from both
sorts of SDK, with and without a revision midway. The old code differed in 66 of those 1,200, some through the rule for
[caught failures](caught-failure-was-the-cause.md).

**A wrong guess.** A stored digest was first left 16 failures. A revision that holds several pieces of one chain cannot know
which will join up, and 5 of the 1,200 were wrong. It now has the same 128 as a piece.

**Cost.** The stored digest of the test's trace with 90,000 failures grew from under 2,500 bytes to 6,114, and that test's limit
is now 8,000. A bounded digest can still drop the deciding failure where hundreds wait for parents in other pieces. The cause is then
a failure above or beside the true one, as `known_issue_the_cause_is_followed_into_one_of_a_thousand_failed_callees` shows.
