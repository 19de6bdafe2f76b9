# A host that took a search up late searched another time

**Found by** a tester of the answers.

**How it showed.** An agent was paused for 2.8 s, or restarted, during a search. It kept requests from a window that was later by that much, and the answer named no host.

**Cause.** The window travelled as ages, which each host counted from the question's arrival. A delay in a coordinator had the same effect.

**Fix.** The question carries the time at which it was asked. The coordinator turns that into each host's boot clock, which it measures anyway, so no wall clock of a host is trusted. A search with no `until` still reaches the present, since an agent that was away dates its rings' records by its return.

**Cost.** A new field in version 11. A host whose clock has not been measured yet is asked a second later.

**Test.** `a_question_that_comes_late_is_answered_for_the_time_that_was_asked_for`.
