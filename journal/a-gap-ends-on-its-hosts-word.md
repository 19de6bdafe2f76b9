# A gap ends only on its host's own word

A stress test of 0.7.0 found five histories with a false `complete` or an unnamed host, and a review of the checks found a sixth. In each, a coordinator took something else for a host's "no". The tests are in `crates/coordinator/tests/verdicts/own_word.rs`. No cost below was measured.

## Over 64 expired hosts

The roster listed 64 and one stand-in, which never answers. It now lists all. They cost what they did in the first five minutes of their silence, and one gap's detail names a crowd.
Hosts that only an inventory expects keep a bound, raised from 64 to 1,024, because a wrong inventory of 100,000 names once stalled the tier.

## A closing round that named nothing

The tester guessed the cause, and the guess was right. A paused host is sent 1 MiB of rounds. It resumes, and its hit in the naming round finds no collection, since the seal has left. It then counts as covered for the closing round, is sent no fingerprints, and its empty answer lifts the gap.
Coverage ends 10 s after the naming round, which explains why only the traces of about one second were hit. A host whose answer can lift a gap is now always sent the fingerprints.

## A forgotten eviction

A host that has evicted a trace knows only its hash, so its hit pins nothing. The search counted that answer as vouching, and the next revision looked only at later forgetting.

**Why the model missed it.** The model pinned every hit. It no longer does, and `EvictedClaimCountsAsPin` plants the old behaviour.

| Option | Verdict |
| --- | --- |
| Take the answer's `evicted` list as an eviction | Rejected. Fingerprints have 4 bytes, so a large fleet would get false `evicted` gaps. |
| Count any unread claim as silence | Rejected. A long request that streams from a busy host would get a doubt for good. |
| Count only an unpinned claim as silence, until a piece or a later answer settles it | Chosen. It needs no new stored field. |

The first version put the doubt only in the stored search. The model at once showed a seal that named no host, between an empty piece and the next roll call. So the doubt is an obligation too. It then showed that a declared route, and a closing round, could each clear the claim. Only a roll call that names the trace now does.
The first coordinator test passed on the old code, because a host that joined under 10 s ago answers for the whole request anyway.

## A join in a zone that is cut off

A new pool got only the rounds that were still watched. It now also gets those in the log whose watch ended after the pool was made.

That alone passes the tester's history only because another silent host keeps the log. Keeping five minutes of rounds always was rejected: each turn's snapshot copies the log, and a long silence took coordinators from 0.3 to 1.9 cores.
So a coordinator remembers when its dropped rounds were called, and rules the host's gap on them. The pool's age is the wrong bound for that: an agent that dials slowly, or a removed host that returns, would mark sound traces. The agent says instead from when to when it was welcomed and not in the store.
**What remains.** That gap is never lifted, since the traces' IDs left with the rounds. An agent that restarts during the cut dates its welcome from the restart.
A host that dies during the cut never sends that date, so the ended watches get no gap: with a cut of 20 s the trace had it, and with 80 s it stayed `complete`. The roster would have to carry the date.

## A join while the store is down

Only the coordinators' memory had the host.

| Option | Verdict |
| --- | --- |
| The agent is unready until the store has it | Rejected. Applications serve whether or not their agent is ready, and it would narrow the promise. |
| Doubt every request of an outage in which coordinators restarted | Rejected. Nearly all such traces are whole. |
| Eight other agents keep the registration | Chosen. Agents already keep the store's memos for the same reason. |

**A goodbye relieves the keepers.** A review showed the false `complete` again: the host joins, serves and says goodbye, and the coordinators restart before the store returns. Having the keepers wait for the store passes the coordinator's tests, but has not been through the simulator. The goodbye dies with the coordinators, so the host would then count as silent until it is removed.

**What remains.** The host is forgotten if its keepers' agents all restart as well. A keeper that is cut off while the host is registered, removed and forgotten brings it back as silent.

## A lineage file that is lost with its pool

In `--data-dir`, a missing file read as "no earlier pool". It now reads as unknown there, and a goodbye leaves a note in its place. The simulator hands lineages to the core directly, so only the file's own test covers this.

## Not done

[Stays](stays.md) have since ended what remains above, and the hung visit, and there is now [one watcher](one-watcher.md). The simulator has the first five histories. Each of those tests fails when its fix is taken out. It has no lineage file, and no operator who removes a dead entry.

**The simulator has no scripted case of these histories.** One was written for the join while the store is down, and was dropped. The oracle excuses a host that the store never had, and the simulated store applies what a dead coordinator had queued, so the case showed nothing.
A second `StopStore` that begins after the coordinators' death should discard those requests.

**A hung visit stays `running`** if its host and its coordinator go down together over five minutes after the last revision. An heir reads seals only by time. Reading further back after each lost pool would only move the limit: 4 million seals are 80 s of a storm.
The fix needs each shard to index the traces whose last seal has a `running` gap, by host, and the heir to ask for those of each host that has lost a pool. It was not built.

**Numbered stays, and one watcher for the sealer and the heir,** were not begun. The host in the cut-off zone argues for both. The heir already had the right rule (`pool_made_at <= batch.watched_until`) and the sealer did not.
With stays in the store, a stay's start would replace `Hello::unlisted_ms`. With one watcher that reads its rounds from the store, the dropped rounds could be asked and their gap lifted, and `fleet/latecomers.rs` would go.
