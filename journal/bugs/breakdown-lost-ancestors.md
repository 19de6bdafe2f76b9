# A breakdown lost the tenant of large traces

**Found by** a tester of the API's answers. Requests of 6,000 spans had `tenant` on their entry, and were counted as having none.

**Cause.** Only a trace's first 2 MiB were kept as possible ancestors, and ancestors are stored last. Limits of 64 ancestors and 256 keys lost values as silently.

**Fix.** The trace is read through a window of 2 MiB, and the way to the root is followed as spans pass. A parent that has left the window takes another reading. Depth has no limit, and a count collects only its own key.

**On the way.** A map from every span to its parent would take tens of megabytes for a giant, in each of 64 reads at once.

**Cost.** A trace of over 2 MiB may be read twice or more, so fewer of them fit in a breakdown's time. `examined` says how many did.

**Test.** `a_cause_inherits_from_its_ancestors_however_large_deep_or_wide_its_trace`.
