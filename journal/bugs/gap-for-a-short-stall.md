# A stall of under 2 s gave a gap

**Found by** a tester of verdicts. A callee's agent stalled for 1.5 s at the trigger, and revision 1 was sealed after 1.1 s without its span. A stall of 1.3 s at the last
call turned `running` into `unreachable`. Once every trace had a roll call, the lab showed the first on a busy machine too, for agents that had waited 1.2 s for a CPU.

The same tester paused the coordinator that relayed for a host, and 117 of 720 first revisions blamed that live host.

**Cause.** A round gives up on a host after 1 s, and the seal waited no longer for a host that nothing names. The last roll call has only that second. An agent
needs up to 1.15 s to notice that its relay has stopped, and could then choose the same one again.

**Fix.** A first revision that has time waits until a host on an open link has owed its answer for 2 s. If such a host holds up the last roll call, and nothing
has been recorded since the one before, that one is used, with its earlier `as_of`. An agent leaves a stalled relay for another.

**Wrong guess.** At first any host that owed the last roll call its answer passed for stalled, so one that had stopped five seconds before was `running`.
The hosts of a waiting trace are now pinged, and only one that was heard in the 2 s before the call counts as stalled.

**Tests.** The last two in `stalls.rs`, among the coordinator's tests, and `a_relay_that_has_just_stalled_is_chosen_only_if_there_is_no_other`.

**Cost.** When a host hangs, the traces of the next second are stored up to 1 s later.

**Later revisions** still gave up after 1 s, as a tester of the core showed. They now wait as the first does (`a_later_revision_waits_out_a_stall_of_under_two_seconds`), so late work can be 1 s later beside a host that has just hung.
Two tests that expected the gap after 1 s now expect it after 2.

## At the end of the wait for a new stock SDK

The script with the paused relay passed at 32be1e9, and has failed in most runs since that wait became an obligation: 1 to 12 of 720 first revisions call the relayed host `unreachable`.
All 15 that were traced belong to the last half second of a batch, so their wait ended just after the next pause began. With the batches 8 s apart in place of 5, five runs had none.

The earlier roll call cannot stand in, since the export was not yet due then, and the change of relay does not always fit in what is left of the 7 s. A wrong guess was that the stall's wait ended when the link was replaced. A test of that
found a gap only where the link was closed for a while, which is as the manual says.

**No fix can make such a trace `complete`.** An export is covered until 5.4 s, a stall may last 2 s, and the seal is due at 7 s. A roll call at 5.0 s would fit, but Node's SDK exports exactly 5 s after its first span,
so it would miss that one every time. A later deadline would take from the 3 s that a commit has for an election.

**Fix.** The host is not blamed. If only hosts that have been silent for under 3 s owe the roll call after the wait, the seal goes back to the one before the wait, which they answered. Its gap is the true one, that the seal
could not wait for a first export, and a revision 7 s later settles it.

**The script still failed,** for a second cause. The paused relay also owned traces that were waiting, and they moved to the coordinator for which it relayed. That one had called no roll, and was past the 7 s at once, so it gave
the host 1 s. A trace that is taken over so late now gives a host that has only just fallen silent all of its own deadline, up to 8.5 s after the trigger.

**Tests.** `a_trace_that_is_taken_over_late_in_its_wait_outlasts_the_stall_of_a_relay`, `a_stall_at_the_end_of_the_wait_blames_no_host` and `a_stall_at_the_end_of_the_wait_hides_no_first_export`. The gap itself stays a known issue: `known_issue_a_request_that_ended_in_time_has_no_gap_for_a_first_export`.

**Wrong guess.** The limit was 2 s at first, and the script failed in two runs of three on a crowded machine: there a change of relay took just over 2 s
(`a_change_of_relay_that_outlasts_a_stall_at_the_end_of_the_wait_blames_no_host`).

**What that broke.** The seal still waited only 2 s for the host, and then gave the wait up, with time to spare. So a host that had died 2 to 3 s before was in no gap, and a change of relay that would have ended by the deadline
cost the trace its `complete`. Harsh seed 2105425, which runs with the tests, showed it. The wait is now given up only at the deadline: `a_silence_that_the_deadline_leaves_time_to_outlast_does_not_cost_the_wait`.

**Cost.** Beside a host that has just hung, a seal can come up to 1 s later, within its 7 s. A host that hangs for good in a quiet cluster can be named only in revision 2, if it had answered the first roll call. Beside a host that has just hung, a trace that was taken over late is stored up to 0.9 s later.
