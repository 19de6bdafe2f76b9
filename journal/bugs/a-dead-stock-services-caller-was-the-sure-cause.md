# A dead stock service's caller was the sure cause

**Found by** a tester. A service answered 500 and was killed before its next export. The cause was its healthy caller, and was not `approximate`.

**Cause.** Only a known loss counted as a missing callee, and a stock SDK's host gives only doubts.

**Fix.** A call that was answered with an error and has no callee's span is `approximate` while the trace has a doubt. The callee is not named in its place, since it may be outside the fleet.

**Test.** `a_caller_whose_callee_may_not_have_exported_its_failure_is_named_with_doubt`.
