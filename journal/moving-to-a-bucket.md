# Moving old traces to a bucket

**State.** The move, reads and searches of moved traces, retention by class and the deletion of expired objects are built. Only tests
reach them, through `backtrail_store::Config::bucket`. No flag offers them, and no S3 client is compiled in.
[What is not built](#what-is-not-built) lists what must come first.

## The problem

At 16,500 traces/s, 72 h take 130 TB of replicated disk, and rebuilding a node takes about 18 h (both computed). Errors cannot be kept
for longer than slow traces. So the log should keep an hour, and a bucket the rest.

## The design

1. A shard's leader reads every trace that has an entry up to position `q`, whole, and repacks them into one *part* for each class. It
   uploads the parts and a *manifest*, and reads each back.
2. It claims those traces, as a pack does, and looks for seals that came meanwhile. It uploads any such trace again.
3. It commits `Moved { manifest, through: q }`, in the term in which it began.
4. It commits an ordinary `Expire` over the range, once no other shard needs a body in it.

From `Moved` on, the log hides those traces exactly as if they had expired. So the write path is unchanged, and never asks the bucket. A later
seal of a moved ID starts a *sequel*, which a read numbers after the moved revisions.

| Invariant | How it is kept | Test, in `crates/store/tests/cluster/bucket` |
| --- | --- | --- |
| Every acknowledged revision is in a quorum's log or a committed manifest. | Reading back, the claim, one term | `a_leader_dies_at_each_step…`, `nothing_leaves_the_log…`, `a_trace_moves_whole…` |
| A numbered revision reads the same after its move. | Cards keep positions and dates. Sequels. | `every_answer_is_the_same…`, `a_sequel_and_a_late_ruling…` |
| A ruling reaches a moved trace, however late. | Decrees move too, and a read applies them. | `a_sequel_and_a_late_ruling…` |
| A trace has the class of its last seal at the move. | It moves whole. | `a_majority_shortens_one_class…` |
| No body is deleted before its head has moved. | Step 4 asks every shard's leader. | `a_body_stays…` |
| Refusals, and a restore's doubt, last for the longest retention. | A part of refusals; `Moved::refoundings` | `a_refusal_lasts…`, `a_restored_store…` |
| An outage stops no fresh trace, and denies no old one. | Replicas keep the parts' ID lists on their own disks. | `an_absent_or_silent_bucket…`, `each_damaged_or_missing_object…` |
| Neither a rollback nor a trial deletes a live object. | An object is deleted by its age, and only by its writer's cluster. | `a_trial_restore…`. No test rolls disks back. |

## What the first design had, and why it went

| First design | Now | Why |
| --- | --- | --- |
| A `Freeze` entry, after which old traces take no seal | A claim in the leader's memory, for the last step only | A pack is answered whole, so a frozen trace would hold up the fresh ones beside it for a whole upload, or a whole outage. A decision already holds only in its term. A failed move now leaves nothing to undo. |
| Rulings applied at the move, and an `unverified` last revision for a trace that is still watched | Parts hold bare seals, and reads apply decrees as for the log | The extra revision changed an answer at the move. And after a store outage of two hours, every trace is due just as the queued rulings arrive. |
| Publish each manifest's name, and delete what it has not named for a day | Delete an hour's folder once its class's retention has passed | Deleting by name needs a rule for rolled-back disks. Deleting by age needs none, and collects the objects of failed moves too. Publishing is then needed only to restore from the bucket. |
| ID runs outlive their parts, to say `expired` | The log's index says it, as today | It keeps a key for two retentions already. That costs disk: see below. |

## The model

`crates/archive/tests/model.rs` has one trace with three seals, two elections at any step, a deposed leader whose task goes on, uploads
that fail or are lost, and a body in another shard. It has 38,078 states, and holds. With any one of its five rules left out, it finds a run that loses or renumbers a
revision. It is a model of the steps, and shares no code with them. It takes Raft as given, and has no decrees.

## Figures

From `cargo test -p backtrail-archive --test parts -- --nocapture`: 1,500 traces of the lab's storm, as OTLP.

| Bytes a trace | |
| --- | --- |
| A pack with its filters, one copy of three | 5,200 |
| A part with its cards and term index, the only copy | 5,026 |
| Its guide, which each replica also keeps | 9 |

That misses the target of 4,000. A part's blocks are still the log's size, about 15 traces, and are written from OTLP. An earlier trial got
3,020 B for the blocks alone, with 250 traces a block and zstd 9. Blocks that large first need a cache of opened blocks that outlives a request.

A read by ID takes two requests to the bucket, one after the other, which a test counts. No latency, rate of moving, storm or rebuild was measured.

## What failed

- **Moves never ended.** `last_older` gives an entry with no date the date of its segment, so each `Moved` entry called for another move, four times a
  second. A test that counts objects showed it. A move now needs a dated entry, and step 4 passes over the undated ones.
- **An old backup would have given 503 for every trace.** Its manifest names guides that have since been deleted, and a replica needs all its guides
  to answer. A missing object now counts as expired if its hour is past the retention. That goes by the clock alone, since after a restore the time since the backup counts as none.
- **After a restart, a trace that was stored after a restore had `maybe_lost_revisions`.** The restore's date was taken from `Moved` only as that entry was applied, and a saved
  index spares a replica that. The test that compares answers showed it.

## What is not built

In the order in which to do it. The first five block a flag.

1. **The ID lists do not scale.** A replica holds every guide in memory, 8 B a trace, and searches each part's in turn. The log's index also keeps each
   moved key for two retentions, and a rebuild copies those. Merge guides by day into files that are mapped, keep them after their parts expire, and let
   the index forget moved keys. The moved decrees are all in memory too, and each move that has one reads them all again.
2. **A void entry stops its shard's moving** until it expires, and so does a block that is damaged on every replica. Give such traces a card that says
   `maybe_lost`, and keep the position as `Moved::refoundings` does. A trace whose chunk was lost with the start of a restored log reads `expired` after a move, not `maybe_lost`.
3. **Forwarding.** A node with both a bucket and `--forward-to` refuses to start. A move must wait until `forwarded` has passed each of its traces' last seals,
   unless the disk is 75% full, and the forwarder must read only the log.
4. **The ledger.** A moved refusal is not overturned by a later commit, and a new refusal of a moved trace is filed as if it were not stored. `file_refusals`
   and `refusals_of` need the shelf. `salvage` does not hand over what a lone node has moved.
5. **S3, and the flags.** Use `object_store`'s features `aws-base`, `reqwest` and `ring`, since `aws` brings in a second crypto library. Without keys its S3 builder asks
   the instance's metadata address, so a test must always give keys. Record the bucket in the layout, so that a node with another one or none refuses to start; today it gives 503.
   Run the cluster tests against SeaweedFS. A copy of the data folders that runs beside the original has the same cluster ID, and with a shorter retention would delete its objects.
6. **Searches of many parts.** Each part costs one request for each term, 32 parts at a time. Merge the pages of terms by hour and by day, and put counts of kinds in the manifest.
   One damaged part ends its shard's search at that time, and the answer says so. Each stay of a trace is listed and counted by itself, so a search whose conditions are met only by two stays together misses it.
7. **Moving in a storm.** Repacking runs at the searches' priority, but one move of at most 128 MB runs at a time for each shard, in memory, and is read back whole. Hashing runs on Raft's threads.
8. **`expires_at`.** It is the first commit plus the retention of the last seal's class. A part expires with its youngest trace, so up to ten minutes late. A class's retention applies only once a trace has moved.
9. **Keeping.** Commit a mark that `Moved` and the base carry. At its part's expiry, repack the trace under the prefix `kept`, which no sweep lists.
10. **Deleting.** Commit the ID, and hide it at once. Move the log through its last entry, leaving it out. Rewrite its part with `Listing::omitted` as the first step, and delete
    the old object by name. Keep the deleted IDs in the manifest and under a prefix of their own, which a restore reads.
11. **Restoring from the bucket alone.** After each `Moved`, write it to `OWNER/latest/GENERATION-POSITION`, and upload the fleet's snapshot. A restore makes each shard a base with that `Moved`,
    and refounds. `stores backup` works today, and holds only the log. A restored cluster never deletes the objects that it inherits.
12. A fuzz target for `terms::holders`, metrics and an alert for the age of the oldest unmoved entry, the manual, and the sizing table.
