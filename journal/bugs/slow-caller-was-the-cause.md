# A caller that was slow to pass a failure on was named as the cause

**How it showed.** `rates` failed. Its caller took 24 ms to turn the 500 into an `HTTPError`, and the cause named the caller.

**Cause.** The rule for [caught failures](caught-failure-was-the-cause.md) took 10 ms after the child as proof that the parent had gone on.
Formatting a stack or writing a log takes longer. And a call's label is a status code, so its parent nearly always "names another error".

**Fix.** The 10 ms hold only if other spans fill most of that time. Idle time must pass 250 ms. The parent's own time tells the two apart,
and unlike the later spans it survives a reduction. An error whose name reports a call, such as `HTTPError`, is never taken to have caught that call.

**Rejected.** Always following a failed call: a cache's failure that was caught 900 ms before a `KeyError` would be the cause again.

A rollback of 40 ms in its own span still counted as going on, so a caller that then raised `BookingFailed` was named. The longest later child with
`rollback` in its name is now taken off that time, and a reduction keeps the three longest such spans.

**Left.** Spans do not say what was caught. A caller that cleans up in a span of another name for most of its time, and then raises an error with a name of its own, is still named.
Since its spans are just like those of a caller that caught the failure, the cause is marked `approximate`, and reads "or its callee" in traces and kinds.
Causes that were stored before the fix stay as they are.

**Test.** `a_caller_that_is_slow_to_pass_a_failure_on_is_not_the_cause`, `a_caller_that_rolls_back_before_it_passes_a_failure_on_is_not_the_cause`,
`a_caller_that_goes_on_after_a_failed_call_and_then_fails_is_named_with_doubt`.
