# Moving old traces to a bucket

[The manual](../docs/bucket.md) says what a bucket gives. [What is not built](#what-is-not-built) lists what still keeps it from a month at the default rate.

## The problem

At 16,500 traces/s, 72 h take 130 TB of replicated disk, and rebuilding a node takes about 18 h (both computed). Errors cannot be kept
for longer than slow traces. So the log should keep an hour, and a bucket the rest.

## The design

1. A shard's leader reads every trace that has an entry up to position `q`, whole, and repacks them into one *part* for each class. It
   uploads the parts and a *manifest*, and reads each back.
2. It claims those traces, as a pack does, and looks for seals that came meanwhile. It uploads any such trace again.
3. It commits `Moved { manifest, through: q }`, in the term in which it began.
4. It commits an ordinary `Expire` over the range, once no other shard needs a body in it.

From `Moved` on, the log hides those traces exactly as if they had expired. A later seal of a moved trace
[builds on its moved ones](revising-a-moved-trace.md), and no other write asks the bucket.

| Invariant | How it is kept | Test, in `crates/store/tests/cluster/bucket` |
| --- | --- | --- |
| Every acknowledged revision is in a quorum's log or a committed manifest. | Reading back, the claim, one term | `a_leader_dies_at_each_step…`, `nothing_leaves_the_log…`, `a_trace_moves_whole…` |
| A numbered revision reads the same after its move. | Cards keep positions and dates. | `every_answer_is_the_same…`, `a_sequel_and_a_late_ruling…` |
| A ruling reaches a moved trace, however late. | Decrees move too, and a read applies them. | `a_sequel_and_a_late_ruling…` |
| A trace has the class of its last seal at the move. | It moves whole. | `a_majority_shortens_one_class…` |
| No body is deleted before its head has moved. | Step 4 asks every shard's leader. | `a_body_stays…` |
| Refusals, and a restore's doubt, last for the longest retention. | A part of refusals; `Moved::refoundings` | `a_refusal_lasts…`, `a_restored_store…` |
| An outage stops no fresh trace, and denies no old one. | Replicas keep the parts' ID lists on their own disks. | `an_absent_or_silent_bucket…`, `each_damaged_or_missing_object…` |
| Neither a rollback nor a trial deletes a live object. | An object is deleted by its age, and only by its writer's cluster or one that has replaced it. | `a_trial_restore…`, `disks_that_go_back…` |
| The bucket that has a trace is not the leader's alone. | Most voters must find the manifest in their own. | `nothing_moves_to_a_bucket_that_only…`, `a_node_refuses_a_folder…` |
| A trace that is being watched stays where it can be revised. | It moves only after two quiet minutes. | `a_trace_moves_only_once…` |
| A trace that no replica can read stops no move, and is not denied. | Its position joins the refoundings. | `a_trace_that_no_replica_can_read…` |
| A kept trace never expires. | An expiry commits under the lock that a mark takes. The log's horizon stops before it. | `a_kept_trace_outlives…` |
| A deleted trace stays deleted. | Parts are overwritten, and the bucket lists the IDs. | `a_deleted_trace_is_hidden…`, `a_deletion_outlasts…` |

## What the first design had, and why it went

| First design | Now | Why |
| --- | --- | --- |
| A `Freeze` entry, after which old traces take no seal | A claim in the leader's memory, for the last step only | A pack is answered whole, so a frozen trace would hold up the fresh ones beside it for a whole upload, or a whole outage. A decision already holds only in its term. A failed move now leaves nothing to undo. |
| Rulings applied at the move, and an `unverified` last revision for a trace that is still watched | Parts hold bare seals, and reads apply decrees as for the log | The extra revision changed an answer at the move. And after a store outage of two hours, every trace is due just as the queued rulings arrive. |
| Publish each manifest's name, and delete what it has not named for a day | Delete an hour's folder once its class's retention has passed | Deleting by name needs a rule for rolled-back disks. Deleting by age needs none, and collects the objects of failed moves too. Publishing is then needed only to restore from the bucket. |
| ID runs outlive their parts, to say `expired` | The log's index says it, as today | It keeps a key for two retentions already. That costs disk: see below. |

## Keeping and deleting

A *mark* is a log entry. Every base holds all of a shard's marks, so none depends on a move, and both work while the bucket is away.

| To keep a trace | Verdict |
| --- | --- |
| Copy it when it is marked | A trace in the log can still be revised, and the request would need the bucket. |
| Spare its whole part | It keeps 100 MB of other traces past their retention. |
| **Copy it out when its part expires** | Chosen. Until then a kept trace costs only its mark. |

| To delete a trace | Verdict |
| --- | --- |
| Write a new part, and delete the old one | The first plan. Every earlier backup names the old part, so one deletion would cost a restore that part's other 26,000 traces. |
| Repack the block in its place | The new block is not sure to fit. |
| **Zero the block, append a copy without the trace, and leave a redirect** | Chosen. Every manifest stays right, and no restore can bring the content back. A read of such a block takes a third request. |

A failed move leaves a part that nothing names, and it may hold the trace too. So a part ends with a copy of its guide, and an erasure reads that from each unnamed object.
An overwrite is the only write that can harm a confirmed trace. It is made from two equal downloads, only if the object is unchanged (`If-Match`), and is read back.

A store without a bucket refuses both. It could hide a trace, but its log cannot give up the bytes.

## What is assumed of S3

| Assumption | Checked |
| --- | --- |
| A missing object gives 404, and only with `s3:ListBucket` | Amazon's reference for HeadObject, and on SeaweedFS |
| An upload with a stale `If-Match` fails | On SeaweedFS only |
| A read sees the last upload | Not relied on for safety: each upload is read back, and each read is checked. |

No test has run against Amazon, over TLS, or with a role's keys. The library's HTTP client would have added a second `reqwest` and a second crypto library, so `http.rs` lends it ours.
Without keys the library asks the machine's metadata service. A node refuses to start instead, unless it is given that address.

## The model

`crates/archive/tests/model.rs` has one trace with three seals, two elections at any step, a deposed leader whose task goes on, uploads
that fail or are lost, and a body in another shard. It has 38,078 states, and holds. With any one of its five rules left out, it finds a run that loses or renumbers a
revision. It is a model of the steps, and shares no code with them. It takes Raft as given, and has no decrees.

## Figures

From `cargo test -p backtrail-archive --test parts -- --nocapture`: 1,500 traces of the lab's storm, as OTLP.

| Bytes a trace, each change after the one above | Blocks | Terms | With cards and guides |
| --- | --- | --- | --- |
| A pack with its filters, one copy of three | | | 5,200 |
| A part with the log's blocks, and terms as varints | 3,871 | 1,074 | 5,044 |
| Terms as Rice codes, with 9 spare bits of fingerprint | 3,871 | 617 | 4,587 |
| **Blocks of about 45 traces** | 3,632 | 617 | 4,350 |
| Not taken: about 90 | 3,520 | 617 | 4,235 |
| Not taken: about 250 | 3,408 | 617 | 4,123 |

A real store that moved 37,638 traces of the lab's storm, 1,570 to a part, wrote 4,091 B for each. Both figures miss the target of 4,000, and leave out each replica's guides and index keys. A full part should take about 130 B more, since its places are longer.
Larger blocks were not taken, because a search that reads every candidate goes through all shards by time. It needs a block open for each shard and class, and 24 of the present ones nearly fill a request's cache.

That move took 0.8 ms of CPU a trace in a build with debug checks, which were about a third of the profile. A shard moves on one core, and gets 1,375 traces/s at the default rate. So it would keep up with little to spare.

A read by ID takes two requests to the bucket, one after the other, which a test counts. A filter for each 64 parts spares it a search of every guide.
The lab's `stores-killed` and `storm-timeouts` passed with traces moving after 3 s. [Later figures](revising-a-moved-trace.md#figures) include the skeletons, a storm, a rebuild and a long search.

## What failed

- **Moves never ended.** `last_older` gives an entry with no date the date of its segment, so each `Moved` entry called for another move, four times a
  second. A test that counts objects showed it. A move now needs a dated entry, and step 4 passes over the undated ones.
- **An old backup would have given 503 for every trace.** Its manifest names guides that have since been deleted, and a replica needs all its guides
  to answer. A missing object now counts as expired if its hour is past the retention. That goes by the clock alone, since after a restore the time since the backup counts as none.
- **After a restart, a trace that was stored after a restore had `maybe_lost_revisions`.** The restore's date was taken from `Moved` only as that entry was applied, and a saved
  index spares a replica that. The test that compares answers showed it.
- **Late work was dropped.** Every store test passed, but the lab's `outliving-horizon` and `queues` failed with `--move-after 1s`. A coordinator finds no prior for a moved trace, and drops
  work that has no trigger of its own. The design had assumed that it would seal a sequel. With the default hour that needs a long request or a store outage, after which every trace is due at once.
  So a trace now moves only after two quiet minutes in which its shard had a leader. That did not cover a visit that hangs for an hour and then ends, so a moved trace now has a prior.
- **A folder that was not mounted was made anew,** and took moves that were gone once the real one was back. Nodes on one machine all saw the wrong folder, so the check by most voters passed. Hence the marker file.
  A mistyped bucket did the same, so a move or an erasure also needs the shard's last manifest to be there.
- **A deleted trace's later spans showed as a draft.** Coordinators know nothing of marks, so the API now asks the shard before it shows a draft.
- **A restore of an earlier backup forgot later keeps.** A restored shard now takes them from the former cluster's last published base.

## What is not built

1. **The ID lists do not scale.** A replica holds every guide in memory. The log's index also keeps each moved key for two retentions, and a rebuild copies those, which takes hours at the default rate.
   Merge guides into sorted files with a checksum for each page, keep them after their parts expire, and let the index forget moved keys. The moved decrees are all in memory too, and a kept trace keeps every later one.
2. **The manifest is written whole at each move,** at about 130 B a part. At the default rate a shard moves every 20 s, so a month's manifest would be 50 MB. Store closed runs of listings as objects of their own.
3. **Searches of many parts.** Each part costs one request for each term, 64 parts at a time. Merge the pages of terms by hour and by day, and put counts of kinds in the manifest.
   One damaged part ends its shard's search at that time, and the answer says so.
4. A ruling on a trace that has left the log is not forwarded. A lone node that was rolled back hands over only its log, and says so. A trace whose chunk was lost with the start of a restored log reads `expired` after a move, not `maybe_lost`.
5. There is no list of the kept traces.
