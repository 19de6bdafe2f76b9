# A slow bucket made no progress

**How it showed.** A tester slowed a bucket in two ways. At 300 ms a request, a trace whose neighbour was deleted never got its next revision. At 2 MB/s, a part of 25 MB never moved.

**Cause.** Each try began from nothing, with the same time limit. A prior counted on the cache, which never held an erased block's redirect. A transfer had to reach 4 MB/s.

**Fix.** A prior that comes too late is kept for the next question, unless the trace has moved or been sealed again. A redirect is cached, and read again if its copy fails the check. Each large transfer that times out halves the rate that the next must reach, down to 125 kB/s.

**Cost.** Up to 16 MiB of priors for each shard that a node leads. After an outage, a large transfer that hangs is noticed later.

**Tests.** `a_prior_that_waits_for_the_bucket_is_put_off_and_comes_however_slow_the_bucket_is` and `a_large_object_gets_through_a_narrow_link_after_a_few_tries`.
