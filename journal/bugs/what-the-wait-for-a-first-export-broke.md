# What the wait for a first export broke

[The wait](new-stock-sdk-that-nothing-points-to.md) turned a collection of 0.1 s into one of 5.5 s. Most scripted tests were moved to `--export-delay 0s` with it, so they did not show what now happens in that time.

| How it showed | Found by | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| A callee's machine rebooted, and 12 to 32 traces from the 2 s before lacked its span for good, though their coordinator had held it. | A tester of the wait | The death took one coordinator's weight for a moment, so agents withdrew its traces. It dropped each that was under 2 s old, since hosts keep their pins. | It keeps a trace whose walk is over, or one of whose hosts has lost its link. | `a_withdrawn_trace_keeps_the_spans_that_its_new_coordinator_may_not_get` |
| A host whose relay was paused was `unreachable` in 3 to 19 of 720 first revisions. | A tester who reran the earlier finds | Its new link opened in the last 300 ms before the deadline. It then no longer passed for stalled, and its claim on that link was cut off before the piece came. | A new link counts as a stall, and the piece gets until 7.2 s. | `a_host_that_finds_another_relay_as_the_deadline_comes_is_at_most_late` |
| Links that were all reset for 1.8 s at the end of the wait put every host in a gap. | A review of the changed tests | Only a host with an open link passed for stalled. | So does one that lost its link together with most others. | `links_that_are_all_reset_as_the_wait_ends_are_not_blamed_on_their_hosts` |
| The lab's `queues`, on the defaults, had traces that were `complete` only after 11.7 s. | A review of the changed tests | Where the roll call after the wait found a consumer, the next wait counted from that roll call. | It counts from the consumer's records. | `work_that_only_the_roll_call_after_the_wait_finds_is_waited_for_from_its_own_end` |
| The relay's script still blamed the host in about one trace of 1,000, also with `0s`. | The tester who reran it, from logged seals | A new link had answered its first ping, and its roll call was still queued, so it seemed to owe nothing. | A queued roll call counts as owed. | `a_host_that_has_just_changed_its_link_gets_the_rest_of_a_stall_to_answer_on_it` |
| The same, for a trace that was taken over 6.3 s after its trigger. | The same | Only a seal after the last call gave a trace that was taken over its own deadline. | One before it does too. | `a_trace_that_is_taken_over_just_before_its_deadline_outlasts_a_stall_that_began_earlier` |

After the first fix the tester's script lost no span for good in 720 traces. Revision 1 lacked it in 23, with a gap, since the new coordinator sealed first.

**Cost.** A trace that is moved after its walk is sealed by both coordinators, so the store has a conflict and a read for it. A busy coordinator sheds only the traces that it has not yet walked.

## Still open

**Work that ends 3 to 4 s or more after its trigger** is not `complete` within 10 s. It is judged again 6 s after its last record, which can be dated up to 1 s late. Its spans are stored in time if it ends by the last call.
Judging it after 5 s was tried, and undone. The lab's `queues` and `outliving-callees` then missed only 3 of 1,200 traces. But a tester of the fix had a new Node service's span outlast the request by 250 ms,
and revision 2 was `complete` without it in 10 of 10 runs. A late verdict is the lesser fault: `a_request_that_runs_on_is_not_complete_without_a_first_export_that_comes_within_the_delay`.

**A first revision had no such margin** if its request ended 0.5 to 0.7 s after the trigger. [It now has](a-first-export-had-no-margin.md).

**A host that joined during the wait was in doubt,** and then [wrongly exempt](a-pool-was-lost-before-its-host-joined.md).

**A host that forgets the request's time during the wait is in doubt,** though it said no at the first roll call. Carrying that answer over, as between revisions, does not help: the host has also forgotten the time just after it.
Its watch could vouch for that time, but an answer does not tell of late work that found no pin and was forgotten. That needs a change to the link, and was not tried.

**A trace that is asked for again during the wait** can have the gap in revision 1, as after an agent's restart. A piece is then dated by its block's last record, up to 1 s late. A tester saw it in 10 to 15% of such traces. [Whole visits that their recorder has timed](other-traces-dated-a-piece.md) no longer are. Those of Java, Go and 0.5.0 SDKs still are.

**One ordinary fault delays `complete` past the 10 s,** though the spans are stored in time. A tester of the fixes paused an uninvolved host for 2.8 s, and 12 of 120 plain errors were `complete` only after 14.2 s. A stall of 1.4 s gave 6 of 120 the gap in revision 1.
An orderly restart of a coordinator delayed 43 of 240 longer requests, to at most 15.8 s. The cause is the one behind `known_issue_a_request_that_ended_in_time_has_no_gap_for_a_first_export`: only 1.6 s lie between the export and the seal's deadline.
