# A host left with running late work that no revision showed

**Found by** the tester who checked the clients' record, on 0.6.0.

**Symptom.** A host with `--leave-on-stop` said goodbye 3 s after it had taken messages of stored traces. A coordinator was killed just then, and 22 of 40 traces stayed `complete` without those visits.

**Cause.** The agent took any running visit to have its `running` gap already. That gap is stored about 6 s after the visit begins, and until then only one coordinator's memory knows of it.

**Fix.** A running visit excuses unstored records only once a revision has been stored whose first ask came after the visit began. A leaving host offers any other visit at once.
Refusing every goodbye beside unstored records was the first idea, but a flagged stream that never stops recording would have kept its host in the roster for good.

**Cost.** A host whose applications take late work until its agent's last second stays in the roster, as the manual says.

**Test.** `a_host_does_not_say_goodbye_until_a_revision_shows_its_running_visit`.
