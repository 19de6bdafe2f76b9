# Rebuilt replicas forgot what had expired

**Found by** a review of the manual's limits. Once every replica of a shard had been rebuilt, a trace that had expired before read `unknown`.

**Cause.** A snapshot says how far a shard has expired, but not which traces that was. Only the indexes knew.

**Fix.** A replica whose index skips entries notes that position, and copies the first revisions up to it from another replica, a page at a time (`replica/expired.rs`).
Its node is not ready until then, so nodes that are replaced in turn hand the IDs on. Putting them in the snapshot was ruled out: a day's IDs would make it hundreds of megabytes.

**Tests.** `an_expired_trace_reads_expired_once_every_replica_has_been_rebuilt` and `pages_give_every_first_revision_whether_saved_or_not`.

**Cost.** A rebuild reads one other replica's index through. A cluster of one that loses its index has nobody to ask.
