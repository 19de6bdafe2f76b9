//! Looking traces up in a shard's index, and checking what it says against the log.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use backtrail_api::{Absence, Glance, Losses, Revision, Stored, Unavailable};
use backtrail_archive::Marks;
use backtrail_model::TraceId;
use backtrail_pack::Directory;
use foldhash::HashMap;

use super::Replica;
use super::bucket::Moved;
use crate::disk::index::{self, Index};
use crate::shard::{self, Catalog, History, Horizon, Key};

/// What a batch of lookups shares.
pub(super) struct Lookup<'a> {
    replica: &'a Replica,
    pub index: &'a Index,
    pub horizon: Horizon,
    pub marks: Arc<Marks>,
    /// See [`Replica::refoundings`].
    refoundings: Vec<u64>,
}

impl Lookup<'_> {
    /// Whether the revision that follows these may have been acknowledged, and lost in an abandon or with its body.
    fn may_have_lost_next(&self, trace: TraceId, revisions: &[Revision]) -> io::Result<bool> {
        let last = revisions.last().map(|last| last.seal.position);
        let next = Key::Revision(trace, revisions.len() as u32 + 1);
        Ok(last < self.refoundings.last().copied()
            || self.index.has_voided(next, last.unwrap_or(self.horizon.position))?)
    }

    /// A time after which none of the entries was committed that the shard lost before this seal.
    fn loss_before(&self, seal: &Revision) -> Option<u64> {
        let (Self { replica, index, horizon, .. }, end) = (self, seal.seal.position);
        let entries = index.void_after(horizon.position).into_iter().chain([replica.lost.load(Relaxed)]);
        let earlier = entries.filter(|position| (horizon.position + 1..end).contains(position));
        let loss = earlier.chain(self.refoundings.iter().copied().filter(|&position| position < end)).max()?;
        let known = replica.loss_dates.lock().get(&loss).copied().or_else(|| replica.moved_refoundings().remove(&loss));
        let date = known.or_else(|| replica.log.first_date(loss + 1..end)).unwrap_or(seal.committed_unix_us);
        replica.loss_dates.lock().insert(loss, date);
        Some(date)
    }

    /// For the last seal of a trace that has moved. Any void entry that is still in the log may have been its next.
    pub fn note_losses_of_moved(&self, last: &mut Revision) {
        last.is_unconfirmed = self.replica.lost.load(Relaxed) > last.seal.position.max(self.horizon.position);
        last.may_have_lost_next = Some(last.seal.position) < self.refoundings.last().copied()
            || !self.index.void_after(self.horizon.position).is_empty();
        last.earlier_loss_unix_us = self.loss_before(last);
    }

    /// Until a lost pack expires, a trace that the index lacks, or lacks a chunk of, may have been in it. So may a
    /// later revision of any trace from before it.
    fn history(&self, trace: TraceId) -> io::Result<History> {
        let &Self { replica, index, horizon, .. } = self;
        let (mut history, lost) =
            (shard::ruled_history(index, &index.docket, trace, horizon)??, replica.lost.load(Relaxed));
        if let History::Revisions(revisions) = &mut history
            && let Some(place) = revisions.len().checked_sub(1)
        {
            revisions[place].is_unconfirmed = revisions[place].seal.position < lost;
            revisions[place].may_have_lost_next = self.may_have_lost_next(trace, revisions)?;
            let last = &mut revisions[place];
            last.earlier_loss_unix_us = self.loss_before(last);
            if !last.rulings.is_empty()
                && (last.is_unconfirmed
                    || index.has_voided(Key::Revision(trace, place as u32 + 2), last.seal.position)?)
                && let Some(&first) = index.void_after(last.seal.position).first()
            {
                last.rulings.iter_mut().for_each(|ruled| ruled.follows_loss = ruled.position > first);
            }
            return Ok(history);
        }
        if lost <= horizon.position {
            return Ok(history);
        }
        Ok(if self.has_expired_seal(trace)? { history } else { History::MaybeLost })
    }

    /// The history that readers get.
    fn marked_history(&self, trace: TraceId) -> io::Result<History> {
        if let Some(unix_us) = self.marks.deleted_at(trace) {
            return Ok(History::Deleted(unix_us));
        }
        let mut history = self.history(trace)?;
        if let History::Revisions(revisions) = &mut history
            && let Some(first) = revisions.first_mut()
        {
            first.lifetime.is_kept = self.marks.is_kept(trace);
        }
        Ok(history)
    }

    /// Whether the trace's first seal was left out of a move, since no replica could read it.
    fn was_lost_in_move(&self, trace: TraceId) -> io::Result<bool> {
        let first = self.index.get(Key::Revision(trace, 1))?;
        Ok(first.is_some_and(|first| self.refoundings.contains(&first.stored.position)))
    }

    fn has_expired_seal(&self, trace: TraceId) -> io::Result<bool> {
        Ok(self.index.get(Key::Revision(trace, 1))?.is_some_and(|it| it.stored.position <= self.horizon.position))
    }

    /// `None` if the trace may have been lost.
    fn glance(&self, trace: TraceId) -> io::Result<Option<Glance>> {
        Ok(match self.marked_history(trace)? {
            History::MaybeLost => None,
            History::Revisions(none) if none.is_empty() && self.may_have_lost_next(trace, &[])? => None,
            history => Some(Glance::of(&history.revisions())),
        })
    }

    /// `None` if a lost log entry may have held the trace.
    fn absence(&self, trace: TraceId) -> io::Result<Option<Absence>> {
        let otherwise = if self.may_have_lost_next(trace, &[])? { Absence::MaybeLost } else { Absence::Unknown };
        let (history, filed) = (self.marked_history(trace)?, self.index.refusals(trace, self.horizon)?);
        Ok(match history {
            // It lacks a chunk, which may have been lost with the start of a restored log.
            History::Expired if otherwise == Absence::MaybeLost && !self.has_expired_seal(trace)? => Some(otherwise),
            History::Expired if self.marks.is_kept(trace) || self.refoundings.contains(&Moved::LOST_PARTS) => {
                Some(Absence::MaybeLost)
            }
            History::Expired if self.was_lost_in_move(trace)? => Some(Absence::MaybeLost),
            History::Expired => Some(Absence::Expired),
            History::Deleted(unix_us) => Some(Absence::Deleted(unix_us)),
            History::MaybeLost => None,
            // It has been stored since the caller looked.
            History::Revisions(revisions) if !revisions.is_empty() => Some(Absence::Pending),
            History::Revisions(_) => {
                Some(filed.and_then(|it| it.refusals().highest(trace)).map_or(otherwise, Absence::Refused))
            }
        })
    }
}

impl Replica {
    /// Reads the index off the runtime's threads. Damage has the index rebuilt.
    pub(super) async fn with_index<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce(&Index, Horizon) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Unavailable> {
        let replica = self.clone();
        self.context.reads.run(move || replica.read_index(read)).await
    }

    fn read_index<T>(&self, read: impl FnOnce(&Index, Horizon) -> io::Result<T>) -> Result<T, Unavailable> {
        let index = self.index.as_ref().ok_or_else(|| self.problem("holds no traces"))?;
        let horizon = index.moves.read().hiding(self.horizon());
        read(index, horizon).map_err(|error| {
            if !index::is_damage(&error) {
                return self.problem(format!("cannot read its index: {error}"));
            }
            self.index_damaged.cancel();
            self.problem(format!("has a damaged index, and is rebuilding it: {error}"))
        })
    }

    pub fn losses(&self) -> Losses {
        let horizon = self.horizon().position;
        let void = self.index.as_ref().map(|index| index.void_after(horizon)).unwrap_or_default();
        // A refounding's second entry has its date. A lost entry has none, so that of the next stands for it.
        let undated = self.refoundings().into_iter().chain(Some(self.lost.load(Relaxed)).filter(|&at| at > horizon));
        let last = undated.map(|position| position + 1).chain(void.last().copied()).max();
        let moved = self.moved_refoundings();
        let date = |position: u64| {
            moved.get(&position.wrapping_sub(1)).copied().unwrap_or_else(|| self.log.date_bound(position))
        };
        Losses { until_unix_us: last.map(date), void }
    }

    /// By what this replica has applied, which may not be all that is committed. It fails if the disk hangs.
    pub(super) async fn look_up<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce(Lookup) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Unavailable> {
        let look_up = |replica: &Replica| {
            replica.read_index(|index, horizon| {
                read(Lookup { replica, index, horizon, marks: replica.marks(), refoundings: replica.refoundings() })
            })
        };
        self.read_disk(look_up).await?
    }

    /// It gives none if the lookup fails, and `None` for a trace that may have moved.
    pub async fn glances(self: &Arc<Self>, traces: Vec<TraceId>) -> Vec<Option<Glance>> {
        if self.check_lease().is_err() {
            return Vec::new();
        }
        let asked = traces.clone();
        let looking = self.look_up(|lookup| asked.into_iter().map(|trace| lookup.glance(trace)).collect());
        let mut glances: Vec<_> = looking.await.unwrap_or_default();
        // The log is asked first, so a trace that moves between the two questions is not missed.
        if self.last_move().is_some() {
            let (Ok(shelf), marks) = (self.shelf_or_unread(0).await, self.marks()) else { return Vec::new() };
            for (glance, trace) in glances.iter_mut().zip(traces).filter(|(_, trace)| !marks.is_deleted(*trace)) {
                glance.take_if(|in_log| shelf.may_hold(trace) || shelf.unread.is_some() && in_log.revisions == 0);
            }
        }
        glances
    }

    /// Every read of a trace begins here.
    pub async fn histories(self: &Arc<Self>, traces: Vec<TraceId>) -> Result<Vec<History>, Unavailable> {
        self.check_lease()?;
        self.histories_by(traces, |lookup, trace| lookup.marked_history(trace)).await
    }

    /// As a seal's base counts them, which includes the seals of a deleted trace.
    pub async fn unmarked_histories(self: &Arc<Self>, traces: Vec<TraceId>) -> Result<Vec<History>, Unavailable> {
        self.histories_by(traces, |lookup, trace| lookup.history(trace)).await
    }

    async fn histories_by(
        self: &Arc<Self>,
        traces: Vec<TraceId>,
        history: fn(&Lookup, TraceId) -> io::Result<History>,
    ) -> Result<Vec<History>, Unavailable> {
        if traces.is_empty() {
            return Ok(Vec::new());
        }
        self.look_up(move |lookup| {
            let histories = traces.iter().map(|&trace| history(&lookup, trace)).collect::<io::Result<Vec<_>>>()?;
            lookup.replica.check_owners(&traces, &histories).map(|()| histories)
        })
        .await
    }

    /// Why each trace has no revision.
    pub async fn absences(self: &Arc<Self>, traces: Vec<TraceId>) -> Result<Vec<Absence>, Unavailable> {
        let asked = traces.clone();
        let absences: Option<Vec<_>> =
            self.look_up(|lookup| asked.into_iter().map(|it| lookup.absence(it)).collect()).await?;
        let mut absences = absences.ok_or_else(|| self.problem("has lost a log entry that may have held the trace"))?;
        self.add_moved_refusals(&traces, &mut absences).await?;
        Ok(absences)
    }

    /// Fails unless each pack's own directory lists each part under its trace's ID, since a block does not say whose it
    /// is. A directory that cannot be read proves nothing, and is left to the read that repairs it.
    ///
    /// Only a saved index can be of another log. The keys that this replica has made since it opened came from those directories.
    fn check_owners(&self, traces: &[TraceId], histories: &[History]) -> io::Result<()> {
        let mut by_position = HashMap::<u64, HashMap<_, TraceId>>::default();
        for (&trace, history) in traces.iter().zip(histories) {
            let History::Revisions(revisions) = history else { continue };
            for Stored { position, location } in
                revisions.iter().flat_map(Revision::entries).filter(|it| it.position < self.indexed_from)
            {
                let other = by_position.entry(position).or_default().insert((location.block, location.slot), trace);
                if other.is_some_and(|other| other != trace) {
                    return Err(io::Error::other(format!("two traces share a place at position {position}")));
                }
            }
        }
        for (position, mut claims) in by_position {
            let Some(directory) = self.directory(position) else { continue };
            for entry in &directory.entries {
                let place = (entry.location.block, entry.location.slot);
                if claims.get(&place) == Some(&entry.trace) {
                    claims.remove(&place);
                }
            }
            if let Some(trace) = claims.values().next() {
                return Err(io::Error::other(format!("the pack at position {position} does not hold trace {trace}")));
            }
        }
        Ok(())
    }

    /// The directory of the pack at a position, without the pack's notes, which are most of its head. It may wait for
    /// the disk.
    pub fn directory(&self, position: u64) -> Option<Directory> {
        let read = |len| self.log.read_recent_part(position, 0..len).or_else(|| self.log.read_part(position, 0..len));
        Directory::parse(&read(Directory::len(&read(Directory::PREFIX_LEN)?).ok()?)?).ok()
    }
}
