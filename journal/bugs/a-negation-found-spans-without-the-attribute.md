# A negation found the spans without the attribute

**Found by** a tester, in Tempo's manual. `!(span.x = "a")` found nearly every trace.

**Cause.** Conditions had two values, and Tempo's have a third, unknown.

**Fix.** The parser moves each `!` down to the comparisons, where `=` becomes `!=`. That is three-valued logic at no cost for a span, and the index can now narrow a negation. An older node's sifting passes a superset, which the asked node then confirms.

**Test.** `random_queries_find_the_spans_that_a_naive_matcher_finds`, whose naive matcher now has three values.
