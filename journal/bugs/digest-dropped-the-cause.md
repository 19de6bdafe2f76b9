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
is now 6,500.

## A callee that came before its caller

Of a thousand failed callees whose callers had not come, the reduction kept 128, and could not know which mattered. The cause then stopped at the call.

**Fix.** Merging takes repeats in any order, so the coordinator keeps such pieces of a large trace as they came, up to 4 MiB (`callees.rs`). Before a seal it merges
again those that carry on where a chain of failures ends, a host at a time. Keeping the dropped nodes was the first plan. It would have brought back links that a
reduction had passed over, and lost the spans that never fail between a visit and its calls.

**Test.** `the_cause_is_followed_into_one_of_a_thousand_failed_callees`, which gave `gateway: upstream` without the fix.

**Cost.** Up to 4 MiB for a trace with some 20,000 failed visits.

**What is left.** The pieces are not stored, so a call that comes in a later revision than its callee can still end the chain. The cause is then a true failure on the way to the origin.
A flag for "failed callees were dropped" was worked through and not built: it cannot tell such a call from one to an outside API, so it would take the right cause from those.
Test: `known_issue_the_cause_is_followed_into_one_of_a_thousand_failed_callees_of_an_earlier_revision`.
