# Open: two bounds that make searches inexact

Both were known limits, which the manual states. No fix was tried: each bound keeps one request or span from costing without limit.

- `kinds` reads at most 10,000 traces a shard to confirm its terms, and counts the rest from their filters. The answer says how many in `unconfirmed`.
  Test: `known_issue_a_count_of_over_ten_thousand_candidates_a_shard_includes_traces_that_do_not_match`.
- Values nested over 8 deep are stored and shown, but not searched. Stored filters lack them, so a higher bound would help only new traces.
  Test: `known_issue_a_value_nested_over_eight_deep_is_not_found`.
