# A request that had hung for 6 s lasted 6.7 ms

**Found by** a tester of reads and searches. `min_duration=5s` missed the request, and its longest wait was a call that had
been answered at once.

**Cause.** A running visit had no length. Only a trigger from its own host extended the trace, and a manual one has no host.

**Fix.** A visit on a host with a `running` gap lasts until the verdict's `as_of`, by that host's
[measured clock](skew-changed-the-headline.md). While the entry runs, the running visit that began last competes for the longest wait, with the
time since it last finished a span.

**Tests.** `a_request_that_hangs_lasts_until_the_verdict_and_has_the_wait`, in `crates/digest/tests/digest/main.rs`, and
`a_request_that_is_still_running_lasts_until_its_verdict`, in `crates/coordinator/tests/verdicts/headlines.rs`.
