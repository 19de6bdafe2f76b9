# A row of a count opened other traces than it counted

**Found by** a tester who used the page as a new user would, on `up --demo --incidents`. "host-3 4" opened 277 traces.

**Cause.** The row counts the cause's value, and its link used filters that match any span. No filter could say what the row meant.

**Fix.** The link uses `cause=key=value`, which the code that counts also tests. The index narrows the candidates first.

**On the way.** As a mere new field, the filter would be skipped by a 0.6.0 node, which would count too many. So it has its own question, and such a node's shards are listed as unreachable.

**Test.** `the_cause_filter_finds_exactly_the_traces_that_a_value_counts`, and `breakdown.test.js`.
