# A request that had ended well fired `crash`

**Found by** the simulator, seed 110028002: an unflagged trace was stored when its process stopped. Seeds 110002813 and 110009119 kept a pin for the same cause.

**Cause.** [A span of an unknown visit makes it known](quiet-job-lost-its-end.md), unless the pool has its Begin or End, or remembers evicting some of its trace. A pool of 128 KiB had evicted both and forgotten that,
all in the moment by which the End had overtaken the span. So the visit seemed open for good.

**Fix.** Such a visit is not taken in if the pool has forgotten evictions from the second before its span. Its next span is weighed afresh.

**Test.** `a_span_that_was_overtaken_by_an_end_that_the_pool_has_forgotten_is_no_crash`. Its first form passed without the fix, since a restart finds the Ends that the pool still has.

**Cost.** None for a pool that remembers more than a second.
