//! How a shard's leader moves its oldest traces to the bucket. `crates/archive/tests/model.rs` checks these steps.
//!
//! 1. It reads the traces that have an entry in a range of the log, uploads them as parts with a manifest, and reads all that back.
//!    A majority of the shard's voters must find that manifest in their own buckets.
//! 2. It claims those traces, as a pack does, and looks for seals that came meanwhile. It uploads any such trace again.
//! 3. It commits [`Moved`] in the term in which it began, and ends the claim.
//!
//! Nothing is committed before the last step. So a move that fails or loses its leader leaves only objects that nothing names.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use backtrail_api::{Api, Entered, Repacked, Revision, Unavailable};
use backtrail_archive::{Built, Card, Decrees, FIRST_VERSION, Folder, Manifest, Name, PartWriter, Prefix, Shelf};
use backtrail_model::TraceId;
use backtrail_model::version::Version;
use backtrail_node::throttled;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::LogIdOptionExt;
use tokio::time::timeout;

use super::sparing::Spared;
use super::survey::Survey;
use super::{CARDS_AT_ONCE, Moved, cards, stays_on};
use crate::agreement::micros;
use crate::blocking;
use crate::raft::{Note, node_id};
use crate::replica::Replica;
use crate::shard;

/// A part expires with its newest trace, so a move's range covers at most this much time.
const LONGEST_RANGE: Duration = Duration::from_mins(10);
/// A pack with a claimed trace waits, and so do the fresh traces in it. An upload under the claim gets only this long.
const CLAIMED_PATIENCE: Duration = Duration::from_secs(1);
const CLAIMS_A_MOVE: usize = 3;

/// A move that is under way.
struct Move<'a> {
    replica: &'a Arc<Replica>,
    folder: &'a Folder,
    prefix: Prefix,
    version: Version,
    /// It always lists only objects that the bucket has.
    manifest: Manifest,
    /// The traces that have an entry in the range.
    traces: BTreeSet<TraceId>,
    /// Of those, the ones that may have been revised since an earlier move, each with its seals in the bucket.
    revisited: BTreeMap<TraceId, Vec<Revision>>,
    /// The number of the earlier part that still stands for each of those.
    former: BTreeMap<TraceId, u32>,
    /// The number of the new part that holds each trace so far.
    parts: BTreeMap<TraceId, u32>,
    /// The first position that has not been searched for later seals of those traces.
    unseen: u64,
    /// Those whose last seals the parts lack.
    outdated: BTreeSet<TraceId>,
    /// Those that have had a seal since the move began.
    revised: BTreeSet<TraceId>,
    /// The lowest position of any entry that has been uploaded.
    oldest: u64,
    /// The positions of the seals that no replica can read.
    lost: BTreeSet<u64>,
}

impl Replica {
    /// Moves the oldest traces if they are due, and drops the parts that have expired.
    pub(super) async fn move_oldest(self: &Arc<Self>, folder: &Folder) -> Result<(), Unavailable> {
        let _moving = self.shelving.moving.lock().await;
        let (leader, version) = (self.leadership()?, self.context.view.cluster_version());
        let Some(settings) = self.context.bucket.as_ref().filter(|_| version >= FIRST_VERSION) else { return Ok(()) };
        self.replace_lost_manifest(folder, leader).await?;
        let (shelf, agreement, before) = (self.shelf(0).await?, self.agreement()?, self.last_move());
        self.release_moved(agreement).await.ok();

        let (mut manifest, expiry) = (shelf.manifest.clone(), self.context.expiry(agreement));
        let spared = self.spared(&shelf, &expiry, Vec::new()).await?;
        self.expire_parts((&shelf, &mut manifest), &expiry, &spared);
        let prefix = Prefix::at(self.owner()?, agreement.unix_us);
        let trimmed = self.trim(folder, (&shelf, &mut manifest), &spared, prefix).await;
        let mut refoundings = self.moved_refoundings();
        refoundings.retain(|_, unix_us| *unix_us >= agreement.expired_before_us);
        let after = manifest.through.max(self.horizon().position);
        let (replica, now_us) = (self.clone(), agreement.unix_us);
        let due_us = now_us.saturating_sub(micros(settings.move_after));
        let overdue_us = due_us.saturating_sub(micros(settings.period()));
        let find_due = move || {
            let last_older = |before_us| replica.log.last_older(after, before_us, now_us);
            // An entry with no date passes for as old as its segment, and the last move's own must not call for another.
            let first_us = replica.log.first_date(after + 1..last_older(overdue_us)? + 1)?;
            last_older(due_us.min(first_us.saturating_add(micros(LONGEST_RANGE))))
        };
        let mut due = blocking(find_due).await.filter(|_| self.has_served_for(settings.served) || !self.can_wait());
        // No sweep would reach a trial's objects once it has stopped.
        let is_trial = self.context.layout()?.cluster.is_trial();
        due.take_if(|_| is_trial);
        let unseen = self.applied().next_index();
        let mut survey = self.survey(after + 1..due.unwrap_or(after) + 1, Survey::is_full).await?;
        let restless = self.first_restless(survey.written.keys().copied().collect(), settings.quiet).await?;
        if let Some((position, _)) = restless {
            let replica = self.clone();
            due = blocking(move || replica.log.first_date(after + 1..position)).await.map(|_| position - 1);
            survey = self.survey(after + 1..due.unwrap_or(after) + 1, Survey::is_full).await?;
        }
        if self.may_continue_unread(&shelf, &survey).await? {
            (due, survey) = (None, Survey::default());
        }
        let waiting = |trace| self.problem(format!("waits for trace {trace}, which is still being revised"));
        if due.is_none() && manifest == shelf.manifest && refoundings == self.moved_refoundings() {
            return restless.map_or(Ok(()), |(_, trace)| Err(waiting(trace)));
        }

        self.check_same_bucket(&folder.bucket, &shelf).await?;
        manifest.through = if due.is_some() { survey.through } else { manifest.through };
        if !manifest.owners.contains(&prefix.owner) {
            manifest.owners.push(prefix.owner);
        }
        // The log can say which traces a void entry casts doubt on. Once it has moved, it is any that the shard lacks.
        let (void, passed) = (self.losses().void, after..=manifest.through);
        for position in self.refoundings().into_iter().chain(void.clone()).filter(|it| passed.contains(it)) {
            refoundings.entry(position).or_insert(self.date_after(position).await.unwrap_or(now_us));
        }
        let revisited = self.revisited(&shelf, &survey).await?;
        let number = |seals: &[Revision]| seals[0].seal.part().map(|it| trimmed.get(&it).copied().unwrap_or(it));
        let former = BTreeMap::from_iter(revisited.iter().filter_map(|(&trace, seals)| Some((trace, number(seals)?))));
        let traces = BTreeSet::from_iter(survey.written.into_keys());
        let (outdated, parts) = (traces.clone(), BTreeMap::new());
        let mut it = Move {
            replica: self,
            folder,
            prefix,
            version,
            manifest,
            traces,
            revisited,
            former,
            parts,
            unseen,
            outdated,
            revised: BTreeSet::new(),
            oldest: u64::MAX,
            lost: BTreeSet::new(),
        };
        it.upload_decrees(survey.decrees).await?;
        it.upload_refusals(survey.refused).await?;
        it.upload_outdated().await?;

        for _ in 0..CLAIMS_A_MOVE {
            it.look_again().await?;
            let mut manifest = it.upload_with_manifest().await?;
            self.check_shared(manifest).await?;
            let _claim = self.claim(it.traces.iter().copied().collect()).await?;
            let catch_up = async {
                it.look_again().await?;
                if !it.outdated.is_empty() {
                    manifest = it.upload_with_manifest().await?;
                }
                Ok::<_, Unavailable>(())
            };
            let Ok(caught_up) = timeout(CLAIMED_PATIENCE, catch_up).await else { continue };
            caught_up?;
            if let Some((_, trace)) = self.first_restless(it.revised.clone(), settings.quiet).await? {
                return Err(waiting(trace));
            }
            for &position in &it.lost {
                refoundings.insert(position, self.date_after(position).await.unwrap_or(now_us));
            }
            let _marking = self.shelving.marking.lock().await;
            let in_flight = self.claims.all().into_iter().filter(|trace| !it.traces.contains(trace)).collect();
            if !self.spared(&shelf, &expiry, in_flight).await?.is_within(&spared) {
                return Ok(());
            }
            if it.oldest <= self.horizon().position || !self.losses().void.is_subset(&void) {
                return Err(self.problem("has lost some of the traces that it was moving, or they have expired"));
            }
            let last_body = before.map_or(0, |(_, moved)| moved.last_body).max(survey.last_body);
            let (through, reach) = (it.manifest.through, it.manifest.reach());
            let note = Note::Moved(Moved { manifest, through, reach, last_body, refoundings });
            self.propose_as(leader, self.command_at(&note, Bytes::new(), 0)?).await?;
            self.context.bucket.iter().for_each(|bucket| bucket.moved_traces.inc_by(it.parts.len() as u64));
            return Ok(());
        }
        Err(self.problem("has old traces that are revised faster than the bucket takes them"))
    }

    /// See [`Move::revisited`].
    async fn revisited(&self, shelf: &Shelf, survey: &Survey) -> Result<BTreeMap<TraceId, Vec<Revision>>, Unavailable> {
        let later = survey.written.iter().filter(|&(&trace, &position)| shelf.holds_before(trace, position));
        let (marks, mut revisited) = (self.marks(), BTreeMap::new());
        for traces in Vec::from_iter(later.map(|(&trace, _)| trace)).chunks(CARDS_AT_ONCE) {
            for (&trace, cards) in traces.iter().zip(cards(shelf, &marks, traces.into(), false).await) {
                revisited.extend(stays_on(shelf, cards?).pop().map(|seals| (trace, seals)));
            }
        }
        Ok(revisited)
    }

    /// Whether the range may have a later seal of a trace in an unread part. A move would leave that seal out.
    async fn may_continue_unread(self: &Arc<Self>, shelf: &Shelf, survey: &Survey) -> Result<bool, Unavailable> {
        let marks = self.marks();
        let sealed = survey.sealed.iter().copied().take_while(|_| shelf.unread.is_some());
        let unfound = sealed.filter(|&trace| !shelf.may_hold(trace) && !marks.is_deleted(trace)).collect();
        Ok(self.unmarked_histories(unfound).await?.into_iter().any(|history| history.revisions().is_empty()))
    }

    async fn date_after(self: &Arc<Self>, position: u64) -> Option<u64> {
        let (replica, end) = (self.clone(), self.applied().next_index());
        blocking(move || replica.log.first_date(position + 1..end)).await
    }

    /// Replaces each of these expired parts with one that has only the traces that it is spared for. One that cannot be read stays whole.
    ///
    /// Returns each new part's number by the old one's.
    async fn trim(
        &self,
        folder: &Folder,
        (shelf, manifest): (&Shelf, &mut Manifest),
        Spared(spared): &Spared,
        prefix: Prefix,
    ) -> BTreeMap<u32, u32> {
        let mut trimmed = BTreeMap::new();
        let parts = spared.iter().filter_map(|(&number, traces)| Some((shelf.part(number)?, traces)));
        for (part, traces) in Vec::from_iter(parts.filter(|(part, traces)| part.traces() > traces.len())) {
            let trim = async {
                let (version, traces) = (self.context.view.cluster_version(), traces.iter().copied().collect());
                let built = self.api()?.extract(version, part.clone(), traces).await?;
                Ok::<_, Unavailable>(built.upload(folder, prefix, manifest.parts_made + 1).await?)
            };
            match trim.await {
                Ok(listing) => {
                    manifest.parts.retain(|it| it.number != part.listing.number);
                    trimmed.insert(part.listing.number, listing.number);
                    manifest.parts_made = listing.number;
                    manifest.parts.push(listing);
                }
                Err(error) => {
                    throttled!(warn, shard = self.group, %error, "an expired part with a trace that is needed stays whole for now")
                }
            }
        }
        trimmed
    }

    fn api(&self) -> Result<Api, Unavailable> {
        self.context.api.lock().clone().ok_or_else(|| self.problem("is starting"))
    }

    /// Fails unless a majority of the voters find the object. A leader's bucket may be a folder that is lost with its disk.
    pub(super) async fn check_shared(&self, object: Name) -> Result<(), Unavailable> {
        let (context, membership, path) = (&self.context, self.log.membership_at(u64::MAX), object.to_string());
        let others = membership.nodes().filter(|(id, _)| **id != context.id).map(|(_, node)| node.addr.clone());
        let path = &path;
        let ask = |node: String| async move {
            (context.finds_object(&context.view.peer(&node), path).await == Some(true)).then(|| node_id(&node))
        };
        let (mut answers, mut finders) = (FuturesUnordered::from_iter(others.map(ask)), BTreeSet::from([context.id]));
        while !membership.get_joint_config().iter().all(|it| 2 * it.intersection(&finders).count() > it.len()) {
            let problem = || self.problem("has a bucket that most of the shard's nodes lack or do not reach");
            finders.extend(answers.next().await.ok_or_else(problem)?);
        }
        Ok(())
    }
}

/// Each step may be dropped at any await, and then has changed nothing.
impl Move<'_> {
    async fn upload_decrees(&mut self, decrees: Vec<Entered>) -> Result<(), Unavailable> {
        let Some(unix_us) = decrees.iter().map(|entered| entered.committed_unix_us).max() else { return Ok(()) };
        let name = self.folder.put(self.prefix, backtrail_archive::encode(self.version, &decrees).into()).await?;
        self.manifest.decrees.push(Decrees { name, unix_us });
        Ok(())
    }

    async fn upload_refusals(&mut self, refused: BTreeMap<TraceId, u64>) -> Result<(), Unavailable> {
        if refused.is_empty() {
            return Ok(());
        }
        let mut writer = PartWriter::new(self.version, None);
        let build = self.replica.with_index(move |index, horizon| {
            for (trace, unix_us) in refused {
                let refusals = crate::encode(&index.refusals(trace, horizon)?.unwrap_or_default());
                writer.add_card(Card { trace, seals: Vec::new(), refusals }, unix_us, []);
            }
            Ok(writer.finish())
        });
        self.upload(vec![(build.await??, Vec::new())]).await
    }

    async fn upload(&mut self, parts: Vec<(Built, Vec<TraceId>)>) -> Result<(), Unavailable> {
        let mut uploaded = Vec::new();
        for ((built, traces), number) in parts.into_iter().zip(self.manifest.parts_made + 1..) {
            uploaded.push((built.upload(self.folder, self.prefix, number).await?, traces));
        }
        for (listing, traces) in uploaded {
            self.parts.extend(traces.into_iter().map(|trace| (trace, listing.number)));
            self.manifest.parts_made = listing.number;
            self.manifest.parts.push(listing);
        }
        Ok(())
    }

    async fn upload_outdated(&mut self) -> Result<(), Unavailable> {
        let (traces, through, mut revisited) = (self.outdated.clone(), self.manifest.through, self.revisited.clone());
        let oldest = |seals: &[Revision]| {
            seals.iter().flat_map(Revision::entries).filter(|it| it.part().is_none()).map(|it| it.position).min()
        };
        let looking = self.replica.with_index(move |index, horizon| {
            let seals = |trace| {
                let (known, mut seals) =
                    (index.docket.last_position(), shard::history(index, trace, horizon)?.revisions());
                if let Some(moved) = revisited.remove(&trace).filter(|_| seals.is_empty()) {
                    seals = moved;
                    shard::add_later_seals(index, trace, horizon, &mut seals)?;
                }
                index.docket.rule(trace, &mut seals, known).map(|()| (trace, seals))
            };
            let marks = index.marks.read().clone();
            let traces = traces.into_iter().filter(|&trace| !marks.is_deleted(trace));
            let mut all: Vec<_> = traces.map(seals).collect::<std::io::Result<_>>()?;
            // The others have only a chunk in the range that no seal names, or have moved already.
            all.retain(|(_, seals)| oldest(seals).is_some_and(|position| position <= through));
            all.sort_by_key(|(_, seals)| (seals[0].seal.position, seals[0].seal.location.note.offset));
            Ok(all)
        });
        let all = looking.await?;
        self.oldest = all.iter().filter_map(|(_, seals)| oldest(seals)).fold(self.oldest, u64::min);
        let again = Vec::from_iter(all.iter().filter(|(_, seals)| seals[0].seal.part().is_some()).map(|it| it.0));
        let Repacked { parts, lost } = self.replica.api()?.repack(self.version, all).await?;
        self.upload(parts).await?;
        for trace in again {
            let number = self.former.remove(&trace);
            self.omit(trace, number);
        }
        self.lost.extend(lost);
        self.outdated.clear();
        Ok(())
    }

    async fn upload_with_manifest(&mut self) -> Result<Name, Unavailable> {
        self.upload_outdated().await?;
        Ok(self.folder.put(self.prefix, backtrail_archive::encode(self.version, &self.manifest).into()).await?)
    }

    fn omit(&mut self, trace: TraceId, part: Option<u32>) {
        let listing = self.manifest.parts.iter_mut().rfind(|listing| Some(listing.number) == part);
        listing.into_iter().for_each(|listing| listing.omitted.push(trace));
    }

    /// Takes the traces that have been sealed since the last look out of their parts.
    async fn look_again(&mut self) -> Result<(), Unavailable> {
        let end = self.replica.applied().next_index();
        let sealed = self.replica.survey(self.unseen..end, |_| false).await?.sealed;
        for trace in Vec::from_iter(sealed.intersection(&self.traces).copied()) {
            let number = self.parts.remove(&trace);
            self.omit(trace, number);
            self.outdated.insert(trace);
            self.revised.insert(trace);
        }
        self.unseen = end;
        Ok(())
    }
}
