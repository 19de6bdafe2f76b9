# A healthy request was stored as `slow`, for a trigger with no rule

**Found by** a tester who checked a record of clients' requests.

**How it showed.** Two histories under faults each listed a slow trigger that never fired. One had an empty rule. A tester of the core then repeated it, by restarting all three coordinators while related traces settled.

**Cause.** When a trace's coordinator and origin have both gone, another host offers the trigger that it was asked with, which has no cause. A stored trigger is related, or a baseline's, only by its cause. With an empty one it was a plain slow trigger.

**Fix.** The trigger's kind shows both, so its cause is rebuilt that far. The trace that it relates to is not known, and reads as null. The origin's own offer replaces that cause, and now makes a revision if the trace is stored already.

**Test.** `a_related_or_baseline_trigger_whose_origin_has_died_is_not_listed_as_a_slow_one` and `a_trigger_that_was_stored_without_its_cause_gets_it_once_its_origin_is_back`.
