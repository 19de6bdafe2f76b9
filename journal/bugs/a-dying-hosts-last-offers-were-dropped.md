# A dying host's last offers were dropped

**Found by** a tester, by reading the code.

**How it showed.** In a test, a host offered an error and died. If the offer was waiting behind a flood of others, or the host's next pool said hello before it was read, the coordinator stored nothing, though another host had spans of the request.

**Cause.** An offer whose link had ended was left for its agent to repeat. A dead agent repeats nothing, and its last status need not count that trigger.

**Fix.** A trigger's offer is dropped only if the same pool has a new link.

**Test.** `a_trigger_that_waits_behind_a_flood_of_offers_outlives_its_host` and `a_trigger_that_is_unread_when_its_host_comes_back_with_a_new_pool_still_stores_its_trace`. Our first test only closed the link, and needed no fix: a part takes one more turn before a closed link is forgotten.

**Cost.** If the agent lives and has turned to another coordinator, both collect the trace.
