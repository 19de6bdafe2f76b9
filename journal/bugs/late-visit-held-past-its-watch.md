# A running late visit was held back past the end of its watch

**Found by** a tester of the core. A slow visit began 4 s before a stored trace's watch ended, and its host lost power 10 s later. The trace stayed `complete`.

**Cause.** The agent waited 15 s before it offered a running visit, to save revisions. Meanwhile it told coordinators that it had kept its watches, so nobody missed anything when the pool went.

**Fix.** A pin's first offer is made at once. Only later ones wait, by when a revision names the host. Not vouching during the wait was ruled out: a last look finds the pin, but stores nothing.

**Test.** `a_late_visit_that_is_running_is_offered_before_the_host_vouches_for_its_watch`.

**Cost.** A late visit of 6 to 15 s makes one more revision, with a `running` gap.
