# Beside a Collector, a plug-in hid that it missed work

**Found by** a tester of the clients, in step 3 of the manual's move: the endpoint is a Collector, and the folder is the agent's.

**Cause.** Everything that a plug-in does once a second hung on the endpoint's answering as an agent.

| How it showed | Fix |
| --- | --- |
| Python and Node with `b3` or a child's job: 15 of 15 traces were `complete` without the callee. | They leave a spool of one `unfit` line, which the agent reads and removes. |
| Go said `unfit` once, so `clear-service` cleared a running service. | It repeats that in its spool. |
| Go never learnt its crumb, so 0 of 10 requests fired when their entry's machine died. | The agent leaves its crumb in the folder. Under an older agent this stays as it was. |
| By reading: Go kept a revoked key. | It reads the key again whenever the endpoint gives no introduction. |
| By reading: Python marked no stream and saw no hang in an outer middleware. | It looks after its requests whoever answers. |
| By reading, after a find in Java: Go with no folder sent trails, whose callees then waited for records that no agent gets. | It passes on its caller's trail, as a stock SDK does. |

A word in the ring's header was the other way for Python and Node. It needs a change in the ring, the drain and the agent, and an agent of 0.8.0 would not read it. A spool that stays open needs a socket and a lock, which a fork or a closed descriptor breaks.

**Cost.** An unfit process makes one small file a second.

**Tests.** `test_a_plug_in_that_misses_work_says_so_though_its_endpoint_is_no_agent` in `plugins/cases`, `plugins/go/collector_test.go`, and `test_a_process_looks_after_its_requests_though_no_agent_answers`.
