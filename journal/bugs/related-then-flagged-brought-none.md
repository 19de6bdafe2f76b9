# A related trace that was then flagged brought none of its links

**Found by** the tester of answers, on 0.6.0.

**Symptom.** A batch was stored as related to a failed request, and then failed itself. The producer that it linked to was neither collected nor refused.

**Cause.** A host follows a link only as it sends that span for a flagged trace, and a later revision asked only the hosts that had something new.

**Fix.** The first trigger of its own has all of a related trace's hosts asked again. The spans that they repeat are not stored twice. A host that is silent just then is asked when it is back.

**What is left.** A host that has evicted the linking span follows nothing. Only the store has that span then, and a coordinator reads none.

**Tests.** `the_hosts_of_a_related_trace_are_asked_again_when_it_is_flagged_itself`, `a_silent_host_of_a_related_trace_that_is_flagged_is_asked_when_it_is_back`.
