# A running visit's spans were counted twice after its pool took a new epoch

**Found by** a tester of the core. A trace had 23 spans and a `span_count` of 43.

**Cause.** A visit's spans were added up over its pools, since a lost pool has the first and its successor the last. A renewed pool sends the same records under both epochs.

**Fix.** Of the pools that have the visit's beginning, only the one with most spans counts.

**Test.** `the_spans_of_a_running_visit_are_counted_once_though_its_pool_takes_a_new_epoch`.
