# `kinds` counted wrongly and said nothing

A tester of the API found three cases.

- **The largest kind was missing** behind 132,000 newer kinds of one trace each. A shard kept the first 10,000 kinds that it met. It now
  forgets the smaller half whenever it has that many, and the answer's `short_by` bounds what any kind can lack.
  Test: `the_largest_kind_is_listed_behind_more_kinds_than_a_shard_keeps`.
- **Expired traces were counted.** A row's own position was compared with the deleted part of the log. A row now has its trace's oldest position,
  which is compared with the committed horizon. That adds 8 bytes to its 64.
  Test: `a_trace_is_no_longer_counted_once_its_oldest_entry_has_expired`.
- **A service that only an earlier revision's cause named was counted.** A lone service was taken from the filters alone, and a later row has the earlier seals'
  filters. Rows past the first revision are now read to make sure, as are those with a filter that could not be read.
  Test: `a_service_that_only_an_earlier_cause_named_is_not_counted`.
