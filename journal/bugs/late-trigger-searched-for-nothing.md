# A trigger for a stored trace, after its watch, collected nothing

**Found by** a tester of histories, with no fault. An application fired for one trace at 0, 40 and 81 s. A message was delivered again at 80 s, and that visit was never stored.

**Cause.** The revision at 40 s renewed the origin's memory that its piece is stored, but not the fleet's watch. At 81 s the origin had nothing new, so the trigger got a revision with no roll call.

**Fix.** A new trigger that comes when any host's watch may have ended has the search extended to the present.

**Test.** `a_trigger_after_the_watch_has_the_trace_searched_for_again`.

**What the fix broke.** A tester of the fixes fired late from a busy host with no part in the request. The search then called that host `evicted`, which is worth a revision, and a `complete` trace became partial.
A host that a stored revision did not blame, and that only its trigger names, is now only in doubt. That leaves the verdict and its `as_of` as they were: `a_bystanders_trigger_after_the_watch_leaves_a_complete_trace_as_it_was`.

**What the fix missed.** A tester of histories killed or rebooted the consumer's host before the late trigger. The search found only a doubt, which was no news, so the trigger's revision was `complete` as of the old time.
Silence or a lost pool is now news: `a_trigger_after_the_watch_lists_a_host_that_is_silent_or_has_lost_its_pool_since`. A host that has only forgotten the time since the watch still leaves the verdict and its `as_of` as they were.

**What that missed.** A tester of that fix let every pool wrap, as in any busy fleet, and fired an error in place of a manual trigger: 9 of 9 revisions were `complete` again. The firing host had evicted the trace, so its wait for a first export
ended, and set the search's time, before the store was read. The new search was begun only where that time was unset. It is now begun in either case: `an_error_after_the_watch_lists_a_silent_host_although_every_pool_has_wrapped`, which failed without the fix.

**Cost.** One roll call for each such revision. A trigger after the watch makes the latest revision `unverified` if any host has joined, rebooted or fallen silent since.
In a busy fleet it then stays so after that host is back, since every host has forgotten the time since the watch.
