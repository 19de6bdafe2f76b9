# A new stock SDK that nothing pointed to was missing from a `complete` revision

**Found by** a tester of the core, with a proxy's first try and a topic's second consumer. The span came in revision 2.

**Cause.** Until its first export no node knows of such an SDK, and the trace's records are exactly those of a request that never reached it. Only [a reply with no trail](first-request-through-a-stock-sdk.md)
or [a parent from outside](new-stock-sdk-as-a-caller.md) made a seal wait.

**Fix.** Every trace that has a roll call waits, and so does late work. The export is due 5.4 s after the trigger and 5 s after the last record. The proof no longer looks for signs of such an SDK.
A request that runs on is judged again 6 s after its last record, where that was 7 s after the seal, so one that ends 3 s after its trigger is still `complete` within 10 s.

**Tests.** In the coordinator's `exports.rs`: `a_new_stock_sdk_that_is_a_second_receiver_is_waited_for`, `late_work_waits_for_a_first_export_too` and `a_trigger_that_comes_late_still_gives_a_first_export_its_time`.
The simulator's oracle owes every such visit. Tests whose subject needs a quick seal run with `--export-delay 0s`: most of the coordinator's scripted ones, the lab's faults, and half of the seeds that have no exporter.

**Cheaper ways that are not sound.**

- An agent cannot know sooner. An exporter connects only when it has a span, and its process may be of any age, in another namespace, and listen on no port.
- Waiting only after an open call misses a service that copies its headers, and a mirror.
- Counting only from the request's end would store a late trigger's trace at once. But the promises had covered any export within 5.4 s of the trigger, and a mirror's span can outlast every record.
- Sealing at once as `unverified`, with a `complete` revision 2, is sound. It doubles the store's writes, and a plain read would never be `complete`.

**Wrong guess.** At first an exported span counted as a last record. Beside a stock SDK each export then began the wait again, and every trace got a further gap and a further revision. Such a trace is `unverified` anyway, so exports do not count.

**What the fix missed.** A trace whose records were all lost had no last record, and did not wait, so the new SDK's host was in no gap (harsh seed 100088609). It now waits from its trigger:
`a_trace_whose_records_are_all_lost_waits_for_a_first_export_too`.

**Cost.** Each trace is stored 5.4 s later and has two roll calls. A request that runs on for over 0.8 s after its trigger is `unverified` in revision 1. `--export-delay 0s` turns all of it off.

`storm --hosts 200 --seconds 10` stored all 75,000 traces `complete` in revision 1 in each of three runs, and refused none. Against 0.4.0 the p99 went from 0.43 s to 5.93 s, and the coordinators' memory from 397 MiB to 1,225 MiB.
The whole run's CPU time, checking included, was 264 s for both. Larger storms were not run with the wait. In the simulator the second roll call had added 74% to the fingerprints that a host gets.
