# The cause named a failure that did not decide

**Found by** testers. The cause was an exception that came 1.4 s after its caller's timeout, a job's first try, or a bare `HTTP 500` for 60 of 63 quick Express exceptions.

**Cause.** The rule is that the cause is the deepest failure that reached the request. Three tests of reaching were too narrow. Lateness compared only durations, a queue's tries were ranked by their length, and an exception had to lie in its visit's second half.

**Fix.** After a timeout, a callee that ended later did not reach its caller. Clocks are trusted only there, since a skewed callee's exception could otherwise be lost behind a reset connection. A job's tries go through `decisive`. A visit's last work counts if it failed within the 10 ms of unwinding. Stored causes do not change, and an affected bug gets a new kind once.

**Test.** `a_quick_failure_that_came_after_its_callers_timeout_is_not_the_cause`, `a_jobs_last_try_is_the_cause` and `an_exception_is_the_cause_though_writing_its_answer_took_longer`.
