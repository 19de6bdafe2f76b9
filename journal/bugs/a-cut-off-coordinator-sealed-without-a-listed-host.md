# A coordinator that was cut off sealed without a host that the store had listed

**Found by** two testers.

**How it showed.** A coordinator was cut from the store for 12 s, alone or with its zone. A host joined on the other side and served a mirror. After the cut, 10 of 10 first revisions were `complete` without that visit.

**Cause.** A roster of any age counted as the whole fleet.

**Fix.** [A seal waits for its roster](../a-seal-waits-for-its-roster.md).

**Cost.** See there.

**Test.** `a_seal_that_was_made_in_a_cut_is_not_stored_without_a_host_that_the_store_had_listed`.
