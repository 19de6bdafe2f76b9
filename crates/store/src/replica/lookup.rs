//! Looking traces up in a shard's index, and checking what it says against the log.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use backtrail_api::{Absence, Glance, Losses, Revision, Stored, Unavailable};
use backtrail_model::TraceId;
use backtrail_pack::Directory;
use foldhash::HashMap;

use super::Replica;
use crate::disk::index::{self, Index};
use crate::shard::{self, Catalog, History, Horizon, Key};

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
        read(self.index.as_ref().ok_or_else(|| self.problem("holds no traces"))?, self.horizon()).map_err(|error| {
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
        let undated = self.refounded_at().into_iter().chain(Some(self.lost.load(Relaxed)).filter(|&at| at > horizon));
        let last = undated.map(|position| position + 1).chain(void.last().copied()).max();
        Losses { until_unix_us: last.map(|position| self.log.date_bound(position)), void }
    }

    /// Whether the revision that follows these may have been acknowledged, and lost in an abandon or with its body.
    fn may_have_lost_next(&self, index: &Index, trace: TraceId, revisions: &[Revision]) -> io::Result<bool> {
        let last = revisions.last().map(|last| last.seal.position);
        let next = Key::Revision(trace, revisions.len() as u32 + 1);
        Ok(last < self.refounded_at() || index.has_voided(next, last.unwrap_or_else(|| self.horizon().position))?)
    }

    /// A time after which none of the entries was committed that the shard lost before this seal.
    fn loss_before(&self, index: &Index, seal: &Revision, horizon: Horizon) -> Option<u64> {
        let end = seal.seal.position;
        let entries = index.void_after(horizon.position).into_iter().chain([self.lost.load(Relaxed)]);
        let earlier = entries.filter(|position| (horizon.position + 1..end).contains(position));
        let loss = earlier.chain(self.refounded_before(end)).max()?;
        let known = self.loss_dates.lock().get(&loss).copied();
        let date = known.or_else(|| self.log.first_date(loss + 1..end)).unwrap_or(seal.committed_unix_us);
        self.loss_dates.lock().insert(loss, date);
        Some(date)
    }

    /// Until a lost pack expires, a trace that the index lacks, or lacks a chunk of, may have been in it. So may a
    /// later revision of any trace from before it.
    fn history(&self, index: &Index, trace: TraceId, horizon: Horizon) -> io::Result<History> {
        let (mut history, lost) =
            (shard::ruled_history(index, &index.docket, trace, horizon)??, self.lost.load(Relaxed));
        if let History::Revisions(revisions) = &mut history
            && let Some(place) = revisions.len().checked_sub(1)
        {
            revisions[place].is_unconfirmed = revisions[place].seal.position < lost;
            revisions[place].may_have_lost_next = self.may_have_lost_next(index, trace, revisions)?;
            let last = &mut revisions[place];
            last.earlier_loss_unix_us = self.loss_before(index, last, horizon);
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
        let has_expired = index.get(Key::Revision(trace, 1))?.is_some_and(|it| it.stored.position <= horizon.position);
        Ok(if has_expired { history } else { History::MaybeLost })
    }

    /// By what this replica has applied. It gives none if its disk hangs.
    pub async fn glances(self: &Arc<Self>, traces: Vec<TraceId>) -> Vec<Option<Glance>> {
        let glance = move |replica: &Replica, trace| {
            let certain = |index: &Index, horizon| {
                Ok(match replica.history(index, trace, horizon)? {
                    History::MaybeLost => None,
                    History::Revisions(none) if none.is_empty() && replica.may_have_lost_next(index, trace, &[])? => {
                        None
                    }
                    history => Some(Glance::of(&history.revisions())),
                })
            };
            replica.read_index(certain).ok()?
        };
        let look_up = move |replica: &Replica| traces.into_iter().map(|trace| glance(replica, trace)).collect();
        self.read_disk(look_up).await.unwrap_or_default()
    }

    /// By what this replica has applied, which may not be all that is committed. Every read of a trace begins here.
    pub async fn histories(self: &Arc<Self>, traces: Vec<TraceId>) -> Result<Vec<History>, Unavailable> {
        if traces.is_empty() {
            return Ok(Vec::new());
        }
        let look_up = move |replica: &Replica| {
            replica.read_index(|index, horizon| {
                let histories = traces.iter().map(|&trace| replica.history(index, trace, horizon));
                let histories = histories.collect::<io::Result<Vec<_>>>()?;
                replica.check_owners(&traces, &histories).map(|()| histories)
            })
        };
        self.read_disk(look_up).await?
    }

    /// Why each trace has no revision, by what this replica has applied.
    pub async fn absences(self: &Arc<Self>, traces: Vec<TraceId>) -> Result<Vec<Absence>, Unavailable> {
        let look_up = move |replica: &Replica| {
            let explain = |&trace| {
                let (history, filed, maybe_lost) = replica.read_index(|index, horizon| {
                    let maybe_lost = replica.may_have_lost_next(index, trace, &[])?;
                    Ok((replica.history(index, trace, horizon)?, index.refusals(trace, horizon)?, maybe_lost))
                })?;
                let otherwise = if maybe_lost { Absence::MaybeLost } else { Absence::Unknown };
                match history {
                    History::Expired => Ok(Absence::Expired),
                    History::MaybeLost => Err(replica.problem("has lost a log entry that may have held the trace")),
                    // It has been stored since the caller looked.
                    History::Revisions(revisions) if !revisions.is_empty() => Ok(Absence::Pending),
                    History::Revisions(_) => {
                        Ok(filed.and_then(|it| it.refusals.highest(trace)).map_or(otherwise, Absence::Refused))
                    }
                }
            };
            traces.iter().map(explain).collect()
        };
        self.read_disk(look_up).await?
    }

    /// Fails unless each pack's own directory lists each part under its trace's ID, since a block does not say whose it
    /// is. A directory that cannot be read proves nothing, and is left to the read that repairs it.
    fn check_owners(&self, traces: &[TraceId], histories: &[History]) -> io::Result<()> {
        let mut by_position = HashMap::<u64, HashMap<_, TraceId>>::default();
        for (&trace, history) in traces.iter().zip(histories) {
            let History::Revisions(revisions) = history else { continue };
            for Stored { position, location } in revisions.iter().flat_map(Revision::entries) {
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
