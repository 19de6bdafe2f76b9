# A trace was `complete` without a caller that was lost long before

**Found by** a review, on processes. A broker replaced a message's parent ID and dropped its trail. The sender's host lost its pool 65 s before the consumer began, or had forgotten the visit 15 s before.

**Cause.** The consumer's records were those of a request from outside, for which a host's "no" need reach back only 60 s or 10 s.

**Fix.** Such a hop keeps only the trace ID, so that now carries the evidence. The Rust SDK and the plug-ins put `b7acb7ac` into the IDs that they make. A marked trace with no root lacks a caller inside the fleet:
it has an `unanswered` gap, and every loss counts. The mark is in bytes 4 to 7, which leaves the random end that W3C asks for and the start by which people know a trace. An application's own generator is left alone,
since its IDs may be request IDs or 64 bits long.

**Tests.** `an_old_caller_behind_a_hop_that_replaces_the_parent_is_missed_if_the_request_began_inside`, and one for the mark in each SDK.

**Not chosen.** Counting every loss for every outside parent would leave none `complete` once any host had evicted anything.

**Where the trace ID has no mark,** a second sign now serves. A caller that waits for its reply is alive when its callee begins, so only a message can hide an old one. A visit's facts say whether it is a consumer:
by a flag on the Rust SDK's Begin, or by the kind of a plug-in's top span. Nothing dates a request whose consumer has a missing parent and no trail, so every loss counts.
Tests: `a_message_whose_sender_is_missing_may_be_of_any_age`, and `a_message_whose_sender_is_here_is_as_old_as_its_request` as its control.

**Cost.** Trace IDs have 96 random bits. A message from a traced producer outside the fleet is `unverified` once any host has lost or forgotten a record, as a busy host does all the time.

**A queue that delivers by a request** leaves exactly the records of a request that entered at its callee. Doubting both would leave no request from behind a load balancer `complete` once any host has evicted anything, and
no host can remember every trace that it has forgotten. So the callee's agent must say which it is. It reads the request's own span as a flagged trace leaves the host, and calls it a delivery if a `[[push]]` table names it, or it has a messaging attribute
or a hosted queue's user agent. Setting the Begin's flag at ingest was the first idea. That costs every request a match, and a plug-in's Begin often lacks the route and never has the attributes.
Tests: `a_request_is_a_delivery_if_its_span_shows_it_or_a_rule_declares_it` and `an_old_caller_behind_a_hop_that_replaces_the_parent_is_not_missed_at_a_push_endpoint`. An endpoint that nothing marks cannot be known, and the promises say so.
