# A host that lost late work got no gap if it was silent just afterwards

**Found by** a tester of the core. A host rebooted during a watch, and its agent was restarted 1.5 s later. The watched traces stayed `complete`.

**Cause.** They were judged again while it was silent. Silence was no news, so the extended search was thrown away, and its return was judged by the stored one.

**Fix.** When a loss has a trace judged again, any host that is newly silent makes a revision. Its return then settles that gap. A drop that a host told of only in its goodbye was missed too, and now puts the watched traces in doubt.

**Tests.** `a_pool_lost_during_the_watch_is_noticed_though_its_host_is_silent_when_the_trace_is_judged_again` and `a_host_that_leaves_during_the_watch_is_in_doubt_only_if_it_has_dropped_records`.

**Cost.** Two more revisions where the loss was no news and an unrelated host is silent.

**The same for an offer.** A tester of these fixes had a host offer late work while the store stalled, and lose it after the watch. The verdict was `crashed`, but with no new span that was no news either.
A claim that is left unread now makes a revision (`late_work_that_was_offered_is_a_gap_if_its_host_is_lost_after_the_watch_and_before_it_is_read`).
