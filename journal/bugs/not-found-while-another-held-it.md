# A trigger was refused as `not_found` while another coordinator held the trace

**Found by** a review of loosened tests, and shown by a tester of verdicts. The only host lost its pool while one coordinator held the spans. A manual trigger went to
another, which refused it. A search for `class=manual` missed 7 to 9 of 12 traces.

**Cause.** The second coordinator asked only the hosts and the store, and took "I lost my pool" for a no.

**Fix.** If some host has lost its pool, the trigger stays pending for the 7 s in which any other coordinator must seal, and the store is read each second. The
history check's excuse is gone.

**Test.** `a_trace_is_not_called_not_found_while_another_coordinator_may_hold_what_a_host_has_lost`.

**Cost.** A mistyped ID is refused 7 s later in the minute after a reboot. A holder that is paused or cut off for longer is still missed.
