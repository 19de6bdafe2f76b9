# A host that the inventory had just named owed nothing to the watch

**Found by** a tester of the core, on 0.6.0.

**Symptom.** A new machine's service took redeliveries 16 s before `watched_until`, and its agent started 25 s later. 20 of 20 traces stayed `complete` without those visits.

**Cause.** An expected host counted as one that had left, so no round was kept for it.

**Fix.** It owes the rounds that were watched when it was named. Its agent is sent them whenever it comes. If none has come after five minutes, or the inventory drops the host, those traces get its gap.
Giving them the gap at once would have had a minute of traces judged again one by one at each scale-up.

**Test.** `a_host_that_is_named_during_a_watch_answers_for_it_however_late_its_agent_comes`.
