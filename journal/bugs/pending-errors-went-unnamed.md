# A crowded status left errors unnamed, and their loss had no caveat

**Found by** a review of every bounded place for errors that lose to slow traces.

**How it showed.** In a test, a status of 30,000 pending triggers named 162 of its 300 errors. Had that pool been lost, the others would have been counted as `origin_lost` and read `unknown`, from before the pool's stretch.

**Cause.** A status named the first 16,384 in the order of a hash table. The caveat for refusals without IDs covered only those that a host had itself refused.

**Fix.** A status names the highest classes first. A pool that ends with more triggers pending than named now sets `unnamed_refusals_until`.

**Test.** `a_status_with_too_many_pending_triggers_names_the_errors` and `pending_triggers_that_a_lost_pool_never_named_are_a_blind_spot`.

**A wrong guess.** At [twice the storm](../full-size-runs.md), hosts' pins refused 133,671 errors while most slow traces were stored, so we expected the same fault in the table of pins. `no_error_loses_its_pin_while_a_slow_trace_has_room_on_the_host` passed with no change. The likely cause is that errors alone filled the busiest hosts, while slow traces that missed those hosts were stored. That run was not repeated.
