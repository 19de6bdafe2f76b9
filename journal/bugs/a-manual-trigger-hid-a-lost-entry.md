# A manual trigger hid the loss of a request's entry

**Found by** a tester of the core.

**How it showed.** 20 running requests were kept by a manual trigger, and their entry's machine died. None fired `entry_lost`, so none was found as an error.

**Cause.** The agent skips a trace that is an error already. It tested for that rank or a higher one, and a manual trigger ranks higher.

**Fix.** Only an error spares the trigger. A trace that was both an error elsewhere and manual may now list one more.

**Test.** `a_request_that_a_manual_trigger_has_kept_still_fires_when_its_entry_is_lost`.
