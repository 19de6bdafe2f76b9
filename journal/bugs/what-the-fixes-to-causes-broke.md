# What the fixes to causes and breakdowns broke

**Found by** the tester of those fixes. 0.6.0 alone has none of these.

| It showed as | Cause | Fix | Test |
| --- | --- | --- | --- |
| Two tries of 10 ms around a query of 980 ms blamed the callee. | The wait ran from the first try to the last, whatever lay between. | Other work between them is taken off. Adding up the tries would not do, since a reduction drops most of many. | `other_work_between_two_tries_is_no_time_spent_waiting` |
| A callee that had answered 200 was `missing`. | Its caller's span had no status, and the callee's own span was not looked at. | A callee that ended well, in less than the call's time, has answered. | `a_request_with_no_status_was_answered_if_its_callee_ended_within_it` |
| Beside a coordinator of 0.6.0, every such callee was `missing`, for good. | The new kind of call went into the digest, which has no version. | It carries its span's ID inverted, so 0.6.0 matches it to no span. | `a_reader_that_lacks_calls_without_status_does_not_find_their_span` |
| A country with 92% of all traffic stood out as "usually 14%". | Baselines as long as the flagged requests were left out, though a rule had flagged those for an inner span. | Only requests that were themselves slow set that bound. | `a_baseline_stays_whole_beside_traces_that_a_rule_flagged_for_an_inner_span` |
| The unfiltered page offered a search of the hosts, which got a 400. | A renamed variable's old name now meant an imported function, so no linter saw it. | The new name. | The browser test "a search of the hosts keeps to the range of time" |
