# A host's "no" rested on a revision that the store had lost

**Found by** a tester of the operator's tools. After `stores abandon`, 10 of 10 retried requests were `complete` without three visits that their hosts still
held, and 10 of 10 manual triggers were refused as `not_found`.

**Cause.** A host says no to a roll call for a trace that it was told is stored.

**Fix.** It now lists those traces apart. The coordinator asks for them unless the revision that it builds on has that host.

**Tests.** `a_hosts_word_that_its_piece_is_stored_counts_only_if_the_store_has_it`, `a_host_says_which_of_its_noes_rest_on_a_stored_revision`.

**Cost.** A few bytes in the answers for a later revision. A host that has also evicted the trace within that minute still says no.

**Afterwards.** A tester of the operator's tools showed that last case: 12 of 12 revisions were `complete` without a visit that had been stored, evicted, and lost by a restore. The host now lists
those traces too, and its piece says that it evicted them as stored. That is a gap unless the stored revision has the host. Calling it a plain eviction was ruled out, since every late visit on a busy host would then cast doubt.
Tests: `a_host_says_that_it_has_evicted_what_it_was_told_is_stored`, `what_a_host_has_evicted_as_stored_is_a_gap_only_if_the_store_lacks_it`.
