# Two checkers excused too much, and one miscounted

**Found by** a review of loosened tests, and a reviewer's runs of the lab.

| checker | it took | now |
| --- | --- | --- |
| The history check | Any `evicted` gap as true wherever pools were small | The host's planned visits since the request began must add up to half its pool. In `eviction` with seed 901, the true gaps had 0.8 pools or more behind them, and nearly all had two. |
| The lab | An agent's count of refusals as right anywhere between the ledger's and all its triggers | The agent's outcomes must add up to what it fired, which the lab counts itself. |
| The lab | A trace that it had not read back or found as refused, in a run that refuses | It looks those up again if the ledger has more stored. One that came after the time to settle fails the run. |

The last is the likely cause of a ledger that counted 359,191 stored against the lab's 359,189: such a trace may only have been waiting its turn. That run was not kept, so it is not proved.
In a run that ended with a long backlog, the lab was 12,347 short in this way.

Both checkers were also too strict, as a second review saw. The product now gives two doubts that name no one host, and each called them untrue. One is now true of a request that had a stock SDK
or a reply with no trail, and the other of a revision that lacks its entry.

**Tests.** `test_a_doubt_of_the_whole_fleet_needs_a_stock_sdk_or_a_missing_entry`, `test_a_small_pool_evicts_nothing_until_its_host_has_recorded_much_more` and `an_agent_may_count_a_withdrawn_refusal_but_no_trigger_twice`.
