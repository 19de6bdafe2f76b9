# An error trigger from a host with no part in the request gave that host a gap

**Found by** a tester of the core. A monitor called `recorder.trigger(id, Class::Error, ..)` for other hosts' requests. Where its own host had a stock SDK or had evicted anything, the trace listed that host as `running` or `evicted`.

**Cause.** An error or slow trigger is taken as proof that its host served the request. The SDK's words were "during a visit or after it", and did not say what else to use.

**What was done.** The manual and the method's comment now say to use `Class::Manual` for another host's request, which makes no such claim. A trace ID that was made inside the fleet has one root, so a host that has lost nothing since that root began is now cleared
(`a_bystanders_error_trigger_is_no_gap_unless_it_has_lost_records_since_the_request_began_inside`). For other requests, a host whose only loss is from before the request is now `unverified`, which is true, and no longer `evicted`
(`a_bystander_is_not_said_to_have_served_a_request_for_a_loss_from_before_it`). That it has a gap at all is open: `known_issue_an_error_trigger_from_a_host_that_had_no_part_is_no_gap`.

**Why.** The agent cannot tell a bystander from a host that has evicted and forgotten the visit. Without the claim, the second would have its real failure refused as `not_found`, or lose the gap that names it.
An ID from outside may have been used by an earlier attempt of any age, so clearing the host there could make a partial trace `complete`.
