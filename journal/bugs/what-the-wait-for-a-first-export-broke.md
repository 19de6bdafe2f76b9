# What the wait for a first export broke

[The wait](new-stock-sdk-that-nothing-points-to.md) turned a collection of 0.1 s into one of 5.5 s. Most scripted tests were moved to `--export-delay 0s` with it, so they did not show what now happens in that time.

| How it showed | Found by | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| A callee's machine rebooted, and 12 to 32 traces from the 2 s before lacked its span for good, though their coordinator had held it. | A tester of the wait | The death took one coordinator's weight for a moment, so agents withdrew its traces. It dropped each that was under 2 s old, since hosts keep their pins. | It keeps a trace whose walk is over, or one of whose hosts has lost its link. | `a_withdrawn_trace_keeps_the_spans_that_its_new_coordinator_may_not_get` |
| A host whose relay was paused was `unreachable` in 3 to 19 of 720 first revisions. | A tester who reran the earlier finds | Its new link opened in the last 300 ms before the deadline. It then no longer passed for stalled, and its claim on that link was cut off before the piece came. | A new link counts as a stall, and the piece gets until 7.2 s. | `a_host_that_finds_another_relay_as_the_deadline_comes_is_not_blamed` |
| Links that were all reset for 1.8 s at the end of the wait put every host in a gap. | A review of the changed tests | Only a host with an open link passed for stalled. | So does one that lost its link together with most others. | `links_that_are_all_reset_as_the_wait_ends_are_not_blamed_on_their_hosts` |
| Work that ended 3.5 to 4.8 s after its trigger was `complete` only after 10.2 to 11.7 s. | The same, with the lab's `queues` on the defaults | The trace was judged again 6 s after its last record, though the export is due after 5. | It is judged again when the export is due, if that keeps the 10 s. | `a_request_that_runs_on_is_complete_within_ten_seconds_if_its_first_export_is_due_by_then` |
| The lab's `queues` still missed 2 of 600, at 11.7 s. | Rerunning it | Where the roll call after the wait found a consumer, the next wait counted from that roll call. | It counts from the consumer's records. | `work_that_only_the_roll_call_after_the_wait_finds_is_waited_for_from_its_own_end` |
| The relay's script still blamed the host in about one trace of 1,000, also with `0s`. | The tester who reran it, from logged seals | A new link had answered its first ping, and its roll call was still queued, so it seemed to owe nothing. | A queued roll call counts as owed. | `a_host_that_has_just_changed_its_link_gets_the_rest_of_a_stall_to_answer_on_it` |
| The same, for a trace that was taken over 6.3 s after its trigger. | The same | Only a seal after the last call gave a trace that was taken over its own deadline. | One before it does too. | `a_trace_that_is_taken_over_just_before_its_deadline_outlasts_a_stall_that_began_earlier` |

After the first fix the tester's script lost no span for good in 720 traces. Revision 1 lacked it in 23, with a gap, since the new coordinator sealed first.

**Cost.** A trace that is moved after its walk is sealed by both coordinators, so the store has a conflict and a read for it. A busy coordinator sheds only the traces that it has not yet walked.

## Still open

**Work that ends over about 4.8 s after its trigger** cannot be `complete` within 10 s, since the export is not due by then. Its spans are stored in time if it ends by the last call.
A record can be dated up to 1 s late, which lowers that limit. With both fixes, on the defaults, `late-redelivery` passed, and `queues` and `outliving-callees` missed 3 of 1,200 traces, whose work ended 4.66 to 4.93 s after the trigger.

**A host that joins during the wait is in doubt.** Its first pool is younger than the request, and it is in the roster at `as_of`, so it may have lost an earlier pool with a visit. Clearing it because the first roll call
did not have it would be a guess, and could make a false `complete`.

**A host that forgets the request's time during the wait is in doubt,** though it said no at the first roll call. Carrying that answer over, as between revisions, does not help: the host has also forgotten the time just after it.
Its watch could vouch for that time, but an answer does not tell of late work that found no pin and was forgotten. That needs a change to the link, and was not tried.

**A trace that is asked for again during the wait** can have the gap in revision 1, as after an agent's restart. A piece is then dated by its block's last record, up to 1 s late. A tester saw it in 10 to 15% of such traces. No fix was tried.
