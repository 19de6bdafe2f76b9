# A host stayed out for good after a second agent had run under its name

**Found by** a tester of the operator's tools.

**How it showed.** After the second agent stopped, the first stayed unready, and 0 of 20 failed requests were stored.

**Cause.** The roster lists a pool as lost once another registers under its name, and bars its epoch. The agent never took a new one.

**Fix.** Once the name has had no link for 5 s, a coordinator answers a barred pool with `Superseded`. The agent gives the pool a new epoch and date, and begins again in the same process. It keeps its records,
its pending triggers and the refusals that it has not reported.

Letting the old epoch register again was rejected: the bar is also what keeps a late registration, or an old copy of a pool, from passing for the live one.

**Test.** `a_host_comes_back_with_its_failures_once_a_second_agent_under_its_name_has_gone`.

**What is left.** The first agent is out while the second runs.

**Afterwards.** A tester of the core saw the first agent exit instead, if a request to its HTTP port was half sent. That connection's routes kept the pool locked. They now hold only a weak
reference. Test: `a_superseded_agent_goes_on_though_a_request_to_it_is_half_sent`.

**A trigger counted twice.** One that was reported as pending before the second agent came was counted as fired under both epochs. A superseded pool now closes its old epoch with a last status, as a
restored one does, and its pending triggers keep their IDs. Test: `a_trigger_that_is_pending_when_a_twin_takes_the_name_counts_under_one_epoch`.
