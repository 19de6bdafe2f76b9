# A service's full name missed its older traces

**Found by** a tester of upgrades.

**How it showed.** `service=shop/cart` omitted every trace that 0.5.0 had stored, and one kind of failure counted as two.

**Cause.** Those packs have the bare name, and no reader joined it with the resource's `service.namespace`.

**Fix.** The reader of old packs renames their sources, and the services in a seal's evidence. The index adds such a seal's terms from its spans. The filter of an old chunk or earlier revision now passes every term,
and a follower copies no terms of old segments, since a leader of 0.6.0 has other ones.

**Test.** `a_service_that_0_5_0_stored_has_its_full_name`, on a pack that 0.5.0 wrote.

**Cost.** A search reads each of 0.5.0's traces that has chunks or several revisions, unless the term index rules its segment out.

**What is left.** A later revision that has no span of the service does not say its namespace. A search by the full name finds that trace, but its headline and its kind keep the bare name.
