# An unset variable deleted every trace

**Found by** a tester. `search --service "" --since 1h --delete` deleted all 30 traces, a kept one too. The page did the same for `{}`, since it always sends a range.

**Cause.** Empty parameters were dropped before the deletion saw them, as suits a form. A range of time then counted as the condition.

**Fix.** A deletion is refused if a value is empty, also after `^=` or `!=`. It needs a condition other than a range, `{}` or a least duration of zero. The cost: a whole range can no longer be deleted without naming something, such as each class.

**Test.** `a_search_deletes_its_matches_and_needs_a_condition`.
