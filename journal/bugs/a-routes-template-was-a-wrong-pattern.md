# A route's template was a wrong pattern

**Found by** a tester. `name =~ "GET /users/{id}"`, which Grafana sends, got a 400, and `[+--]` matched other text.

**Cause.** Patterns went to `regex_syntax` almost unchanged, and its syntax differs from RE2's in braces, quoting, escapes and classes.

**Fix.** `re2.rs` rewrites a pattern, and spells each plain member of a class as a hex escape.

**Test.** `patterns_mean_what_they_mean_in_go`.
