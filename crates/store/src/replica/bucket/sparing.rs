//! What expiry must leave, in the log and in the bucket.
//!
//! A part leaves its manifest only once the leader has shown that no trace needs it. A missing object shows nothing.
//! `crates/archive/tests/lifetime.rs` checks these rules.
//!
//! | an expired part | stays |
//! | --- | --- |
//! | has a kept trace | until that trace is released |
//! | has a trace with a later seal in the log, which may raise its class | until that seal moves, or the longest retention ends |
//! | is unread, or so is its whole manifest | while a kept trace is found nowhere else |

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use backtrail_api::Unavailable;
use backtrail_archive::{Folder, Manifest, Mark, Prefix, Shelf, Wanted, encode};
use backtrail_model::{Category, TraceId};
use bytes::Bytes;
use openraft::LogIdOptionExt;

use super::Moved;
use super::survey::Survey;
use crate::raft::{Leader, Note};
use crate::replica::Replica;

/// By their numbers, the parts that stay though they have expired, each with the traces that need it.
pub(super) struct Spared(pub BTreeMap<u32, BTreeSet<TraceId>>);

/// The moved traces that have a later seal in the log, as far as it has been searched.
#[derive(Default)]
pub(super) struct Revised {
    /// Each with the position of that seal.
    traces: BTreeMap<TraceId, u64>,
    /// The first position that has not been searched.
    next: u64,
    /// The number of parts that were unread during the search, whose traces it has missed.
    unread_parts: usize,
}

impl Spared {
    pub fn is_within(&self, Self(other): &Self) -> bool {
        self.0.iter().all(|(number, traces)| other.get(number).is_some_and(|others| traces.is_subset(others)))
    }
}

impl Replica {
    /// The shelf must be current. `in_flight` has the traces whose next seal may have been decided and is not yet applied.
    pub(super) async fn spared(
        self: &Arc<Self>,
        shelf: &Shelf,
        expiry: &impl Fn(Option<Category>) -> u64,
        in_flight: Vec<TraceId>,
    ) -> Result<Spared, Unavailable> {
        let of_traces = || shelf.parts.iter().filter(|part| part.listing.class.is_some());
        let (expired, marks) = (Vec::from_iter(of_traces().filter(|it| it.listing.has_expired(expiry))), self.marks());
        let kept = || marks.with(Mark::Kept).map(|(trace, _)| trace);
        let mut spared = BTreeMap::<u32, BTreeSet<TraceId>>::new();
        if !expired.is_empty() {
            let may_last = |part: &&&backtrail_archive::Part| !part.listing.has_expired(|_| expiry(None));
            let (kept, mut revised) = (Wanted::from_iter(kept()), Wanted::default());
            if expired.iter().any(|part| may_last(&part)) {
                revised = self.revised(shelf).await?.into_iter().chain(in_flight).collect();
            }
            let by_revisions = expired.iter().filter(may_last).map(|part| (part, part.among(&revised)));
            for (part, traces) in expired.iter().map(|part| (part, part.among(&kept))).chain(by_revisions) {
                traces.into_iter().for_each(|trace| _ = spared.entry(part.listing.number).or_default().insert(trace));
            }
        }
        if !shelf.unread_parts.is_empty() && self.lacks_kept_trace(shelf).await? {
            spared.extend(shelf.unread_parts.iter().map(|part| (part.number, BTreeSet::new())));
        }
        Ok(Spared(spared))
    }

    /// Whether some kept trace is neither in the log nor in a part that can be read.
    async fn lacks_kept_trace(self: &Arc<Self>, shelf: &Shelf) -> Result<bool, Unavailable> {
        let marks = self.marks();
        let unmoved = Vec::from_iter(marks.with(Mark::Kept).map(|(trace, _)| trace).filter(|&it| !shelf.may_hold(it)));
        Ok(self.unmarked_histories(unmoved).await?.into_iter().any(|history| history.revisions().is_empty()))
    }

    /// Commits an empty manifest in place of a lost one, once the longest retention has passed and no kept trace can be in it.
    pub(super) async fn replace_lost_manifest(
        self: &Arc<Self>,
        folder: &Folder,
        leader: Leader,
    ) -> Result<(), Unavailable> {
        let (shelf, Some((_, moved))) = (self.shelf_or_unread(0).await?, self.last_move()) else { return Ok(()) };
        let is_lost = shelf.unread_parts.is_empty() && shelf.unread.as_ref().is_some_and(|(_, why)| why.is_loss());
        let has_expired = || moved.manifest.uploaded_by_us() < self.context.expiry_by_clock()(None);
        if !is_lost || !has_expired() || self.lacks_kept_trace(&shelf).await? {
            return Ok(());
        }
        let prefix = Prefix::at(self.owner()?, self.agreement()?.unix_us);
        let empty = Manifest { through: moved.through, owners: vec![prefix.owner], ..Manifest::default() };
        let manifest = folder.put(prefix, encode(self.context.view.cluster_version(), &empty).into()).await?;
        self.check_shared(manifest).await?;
        let _marking = self.shelving.marking.lock().await;
        if !self.lacks_kept_trace(&shelf).await? {
            let note = Note::Moved(Moved { manifest, reach: empty.reach(), ..Moved::clone(&moved) });
            self.propose_as(leader, self.command_at(&note, Bytes::new(), 0)?).await?;
        }
        Ok(())
    }

    /// An unread part goes by the clock, since a restore by release 0.8.0 left parts listed that had rightly been swept.
    pub(super) fn expire_parts(
        &self,
        (shelf, manifest): (&Shelf, &mut Manifest),
        expiry: &impl Fn(Option<Category>) -> u64,
        Spared(spared): &Spared,
    ) {
        if !shelf.unread_parts.is_empty() {
            let (by_clock, is_read) = (self.context.expiry_by_clock(), |number| shelf.part(number).is_some());
            manifest
                .parts
                .retain(|it| is_read(it.number) || spared.contains_key(&it.number) || !it.has_expired(&by_clock));
        }
        manifest.expire(expiry, |number| spared.contains_key(&number));
    }

    /// It searches only the entries that it has not searched before.
    async fn revised(self: &Arc<Self>, shelf: &Shelf) -> Result<Vec<TraceId>, Unavailable> {
        let (revised, through) = (&mut *self.shelving.revised.lock().await, shelf.manifest.through);
        if revised.unread_parts != shelf.unread_parts.len() {
            *revised = Revised { unread_parts: shelf.unread_parts.len(), ..Revised::default() };
        }
        let (first, end) = (through.max(self.horizon().position) + 1, self.applied().next_index());
        while revised.next.max(first) < end {
            let survey = self.survey(revised.next.max(first)..end, Survey::is_full).await?;
            let later = survey.sealed.iter().map(|trace| (*trace, survey.written[trace].min(survey.through)));
            revised.traces.extend(later.filter(|&(trace, position)| shelf.holds_before(trace, position)));
            revised.next = survey.through + 1;
        }
        revised.traces.retain(|&trace, &mut position| position >= first && shelf.holds_before(trace, position));
        Ok(revised.traces.keys().copied().collect())
    }

    /// The last position up to this one that a horizon may pass, since no kept trace has an unmoved entry there or before.
    ///
    /// It reads the log. A rebuilt index cannot lead from a moved trace to its later seals.
    pub(in crate::replica) async fn end_before_kept(self: &Arc<Self>, position: u64) -> Result<u64, Unavailable> {
        let mut next = self.last_move().map_or(0, |(_, moved)| moved.through).max(self.horizon().position) + 1;
        let marks = self.marks();
        while next <= position && marks.with(Mark::Kept).next().is_some() {
            let has_kept = |survey: &Survey| survey.last_written.iter().any(|&trace| marks.is_kept(trace));
            let survey = self.survey(next..position + 1, |survey| has_kept(survey) || survey.is_full()).await?;
            if has_kept(&survey) {
                return Ok(survey.through - 1);
            }
            next = survey.through + 1;
        }
        Ok(position)
    }
}
