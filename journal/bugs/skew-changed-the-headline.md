# A skewed clock changed a trace's entry, cause and duration

**Found by** a tester of the connectors and a tester of reads and searches. With a parent from outside and a gateway 5 ms ahead,
an inner service named the trace. With 5 s of skew, the first of two tries was the cause, and 100 ms read as 5,030 ms. With no skew,
a callee that ran 5 s after its caller's timeout added nothing to the duration.

**Cause.** The title was the entry that began first, even if its parent was in the trace. Other hosts' times were either believed
or ignored, since nothing measured their clocks.

**Fix.** A span whose parent is in the trace ranks below one whose parent is not, and a reduction keeps the earliest calls to show it.
An agent's pong now carries its wall clock, and the coordinator puts the digest on one clock when it seals. Clocks within 100 ms and the
error of measuring get one offset, so noise moves nothing. A clock that was stepped during the request is not used. On a measured clock, a callee
whose caller gave up counts for the duration.

**Tests.** `a_callee_whose_clock_is_behind_does_not_name_the_trace`, `a_measured_skew_changes_neither_cause_nor_duration` and
`a_callee_that_runs_after_its_caller_gave_up_sets_the_duration`, in `crates/digest/tests/digest/main.rs`, and
`only_clocks_that_surely_differ_are_moved` in the coordinator.

**Cost.** A pong has 8 more bytes. An exporter on another machine than its agent is taken to share that agent's clock.
