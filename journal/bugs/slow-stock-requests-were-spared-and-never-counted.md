# Slow stock requests were spared and never counted

**Found by** a tester, with no fault. Of 15 outside requests at 100 times an inner operation's usual latency, 9 were neither stored nor counted. Behind a proxy with one span name, so were 177 of 180 slow requests.

**Cause.** An operation's `slow` was spared by its position alone. That came back seconds after an outside finding, while the census stayed blind to the operation for five minutes. And a span under a proxy is inner, though no look would ever dismiss it.

**Fix.** An operation is spared only while the census tests it, and none of its last 32 slow looks has lacked proof. A spared trigger is refused as `unproven` at once, so a restart cannot lose it. It is raised again if a finding ends the sparing.

**Cost.** Each host looks into 32 more slow requests of each operation. A trigger that is raised again is in the ledger twice. A route behind a proxy is judged by both thresholds.

**Tests.** `no_slow_request_is_spared_behind_a_proxy_or_while_the_census_would_not_find_an_outside_one` and `an_inner_operations_slow_requests_are_spared_and_counted_until_a_look_finds_no_proof`.
