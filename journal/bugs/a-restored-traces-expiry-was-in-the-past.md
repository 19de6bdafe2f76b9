# A restored trace's expiry was in the past

**Found by** a tester. After a restore, `expires_at` was 75 s before the trace expired. For last week's backup it would be a week early. **This is open.**

**Cause.** The API adds the retention to `stored_at`. Expiry leaves out time that the store did not see pass: that since a backup, that of a reboot, and a jump of all clocks.

**What was tried.** The answering node moved the date by the jumps in its own `Past`, by which entries expire. The tester's trace then expired 0 s after its `expires_at`.
But each node measures those jumps itself, so a trace's head changed by 0.8 ms between two reads, which `every_answer_is_the_same_before_during_and_after_a_move_and_on_a_rebuilt_node` caught.
Rounding would make that rarer and not end it, so the change was undone. The uncounted time has to be agreed, as in the layout.

**Test.** `known_issue_a_restored_traces_expiry_leaves_out_the_time_since_the_backup`.
