# A host's "no" rested on a revision that the store had lost

**Found by** a tester of the operator's tools. After `stores abandon`, 10 of 10 retried requests were `complete` without three visits that their hosts still
held, and 10 of 10 manual triggers were refused as `not_found`.

**Cause.** A host says no to a roll call for a trace that it was told is stored.

**Fix.** It now lists those traces apart. The coordinator asks for them unless the revision that it builds on has that host.

**Tests.** `a_hosts_word_that_its_piece_is_stored_counts_only_if_the_store_has_it`, `a_host_says_which_of_its_noes_rest_on_a_stored_revision`.

**Cost.** A few bytes in the answers for a later revision. A host that has also evicted the trace within that minute still says no.
