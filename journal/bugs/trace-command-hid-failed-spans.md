# `backtrail trace` listed no failed span of a long trace

**Found by** a tester of the operator's tools. A job with 2,500 good spans and then a failure had no list of failed spans.

**Cause.** Failures were taken from the 2,000 rows that are drawn. Spans are stored as they end, so the root's failure is last.

**Fix.** The command reads the rest of the outline in pages, and keeps the cause, the first failures and their number.

**Test.** `on_call_finds_the_failure_and_then_the_host_that_died`, in `crates/backtrail/tests/cluster/oncall.rs`, compares the
list under `--limit 1` with the whole one.

**Cost.** One more request for each 200,000 spans past the limit.
