# Baselines were taken for what they are not

**Found by** a tester, in a browser. A value that counted 89 traces opened 244. "Beside a usual one" took another cause's baseline, and marked steps as absent. Under a filter on a service, Compare collected requests and then used none.

**Cause.** A breakdown left out healthy traces, and the filter `cause` did not. The comparison took any baseline with the same entry, whatever it was picked by. The page picked by the filter, which is fair to no cause in another service.

**Fix.** The count and the filter share `counts_by_cause`. The comparison and the breakdown share `is_usual_at`. The page picks by the four largest causes' places.

**Test.** `a_value_lists_the_traces_that_it_counts_and_no_baselines` and `a_slow_trace_is_put_beside_the_median_baseline_from_before_it`.
