# Direct replies skipped the roll call and the watch

**Found by** testers of verdicts, of the clients and of the connectors, in four ways, each with no fault:

- A service copied its inbound trace headers to a call that no SDK saw. 5 of 5 traces were `complete` without that callee.
- A mirror that adds no header copied a call. 5 of 5 were `complete` without its receiver.
- A balancer sent one process's exports to two agents. 11 of 12 were `complete` without a task's span.
- A third host ran a saved job 3 s into a stated watch of 60 s. No revision had it.

**Cause.** When every recorded call had a direct reply, `Case::judge` owed nothing to any other host. So the trace was in
no round, and a round is also what makes hosts watch. But a direct reply speaks only of its own call. Nothing in the records
can show that no other call was made.

**Fix.** Every trace gets the roll call. The shortcut needs `--all-calls-direct`, by which an operator declares what the
records cannot show.

**Tests.** `direct_replies_do_not_hide_a_callee_that_got_copied_headers` in the coordinator; the request "copied headers" in the
model check; and `a_proxy_that_passes_for_direct_hides_no_visit_unless_all_calls_are_declared_direct` in the simulator. The
shortcut keeps its tests with the setting on: three seeds in ten, the lab's `host-killed-direct` and the profile `agents-direct`.

**Cost.** Each trace sends 5 bytes to every host, and waits for a round. While any host is silent or has a stock SDK with no
declared route, no trace is `complete`: it is `unverified`, and names that host. Beside a stock SDK it also waits for the export delay.
