# An outage of the bucket stopped new traces

**How it showed.** A tester brought a host back while the bucket was away. The coordinator judged its 20,000 moved traces again, and then stored none of 1,000 new ones.

**Cause.** Each of those revisits asked for its prior for ever, and kept its place among the traces that are being collected.

**Fix.** The store answers that a trace waits for the bucket. The coordinator ends that collection, and makes the revisit again two seconds later. While the bucket is slow the store does not wait for it at all, or the queue of priors would hold the same places.

**Cost.** One new answer, which needs cluster version 13. A moved trace's revision takes a second try when the bucket needs over 250 ms.

**Tests.** `a_revisit_that_waits_for_the_bucket_holds_no_place_and_is_made_once_that_is_back` and `a_prior_that_waits_for_the_bucket_is_put_off_and_comes_however_slow_the_bucket_is`.
