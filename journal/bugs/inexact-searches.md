# Two bounds made searches inexact

**Found by** a review of the manual's stated limits. Each bound keeps one request or span from costing without limit.

**Deep values (fixed).** Values nested over 8 deep were stored and shown, but not searched. Search and display had each their own bound, and
now share the larger, 24. Filters that are already stored lack those values, so this helps only new traces. Test: `a_value_is_found_at_any_depth_that_is_shown`.

**Large counts (open).** `kinds` reads at most 10,000 traces a shard to confirm its terms, and counts the rest from their filters. The answer says how many in `unconfirmed`.
An exact count would need either every trace read, which passes the search's deadline, or exact terms in the index. Neither was tried.
Test: `known_issue_a_count_of_over_ten_thousand_candidates_a_shard_includes_traces_that_do_not_match`.
