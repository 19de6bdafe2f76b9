# Silence was taken for "no"

**Found by** testers of client histories, of reads, of the store and of the operator's tools. Pending traces read `unknown` in 13 of 17
histories with faults: beside a paused coordinator or store node. Refused ones did so for good after a broken link or a lost pool.
So did 60 of 60 that an abandon had lost. A node with no quorum gave too low a `latest_revision`, and a binary status of "not stored". A
rebuilt replica forgot what had expired, and one that had been away brought expired traces back.

**Cause.** A failed call to the fleet's leader or a coordinator became `false`. Reads looked only at refusals that coordinators had sent
once, to memory. Without a leader, any replica's revisions won.

**Fix.** `node/absence.rs` asks the coordinators, the fleet with each host's reported triggers, and the shard's filed refusals, in
the order in which a trigger moves. `unknown` needs a no from each, and anything else is 503. A shard that was founded anew says
`maybe_lost` for one retention. Revisions behind any replica's horizon are not served. The binary status has bytes for "cannot know",
and `latest_revision` is null unless a quorum confirmed it. In Tempo's APIs each span of an incomplete trace has the verdict.

The first version dated a coordinator's silence by the times that nodes pass on to each other. Reading it again showed that one clock
that is ahead would then keep a retired coordinator awaited for days, so each node now uses its own steady clock. The length of the silence that the API shows goes by the agreed time.

**Tests.** `absences.rs` in the store's cluster tests. Its tests had been loosened to retry `unknown`, and are strict again. Reads after a lost node must now succeed at
the first request.

**Open.** What an abandon lost cannot be brought back, and searches and the ledger do not mention it.

**Cost.** An ID that nobody knows gets 503 while a coordinator is slow, for 5 s after one falls silent, and while all are down. Such a read
makes two more calls. The binary status now takes one round of heartbeats for each shard.
