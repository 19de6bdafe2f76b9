# A Java heartbeat gives every slow request a gap

**Found by** a tester of [the gap for calls with no owner](../calls-with-no-owner.md). With one heartbeat a second, 0 of 10 failed requests of 1.2 s were `complete`, against 10 in 0.8.0.

**Cause.** A call with no context gives a gap to each open request, and a library's heartbeat is such a call. Rust has the same rule.

**Still open (G13).** Undoing the rule would bring back traces that are `complete` without their callee, which is worse. Two exemptions were rejected by reasoning. A periodic task may be a batcher that drains the requests' queue. A thread that has called while no request was open may be a timer that requests use too, and a busy service has no such moment.

**Test.** `a_heartbeat_gives_no_request_a_gap` is expected to fail.
