# A host's whole stay was forgotten in an outage of the store

**Found by** a tester of the core, on 0.6.0.

**Symptom.** A host that had left booted, served and shut down cleanly while the store had no quorum. 40 of 40 first revisions were then `complete` without its spans.

**Cause.** A coordinator registered no host that had said goodbye. The store took the unknown pool's goodbye for a stale one, and the coordinators went back to the first departure.

**Fix.** Such a goodbye waits until the store has registered its pool. That also gets the pool's last status into the ledger.

**Test.** `a_pool_that_comes_and_goes_while_the_store_is_away_is_registered_before_its_goodbye`.
