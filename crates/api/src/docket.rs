//! A shard's rulings, and the revisions that they make of a trace's seals.
//!
//! Every replica holds the same rulings at the same positions, and so numbers a trace's revisions alike.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, RwLock, RwLockReadGuard};

use backtrail_model::ruling::{Change, Cohort, Decree, HostSum, Ruling};
use backtrail_model::{Doubt, HostId, TraceId};
use serde::{Deserialize, Serialize};

use crate::{Revision, Ruled};

/// Rulings are filed under each run of this many batches that they touch.
const BATCHES_TOGETHER: u64 = 256;

/// A decree in a shard's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entered {
    pub position: u64,
    pub committed_unix_us: u64,
    /// The seals that it names all come after this position.
    pub after: u64,
    pub decree: Decree,
}

/// The decrees of one shard that have not expired. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct Docket(Arc<RwLock<State>>);

#[derive(Debug, Default)]
struct State {
    by_position: BTreeMap<u64, Arc<Entered>>,
    /// By sealer and run of batches, in order of position.
    by_batch: BTreeMap<(u64, u64), Vec<Filed>>,
    /// The author and serial number of each.
    names: BTreeSet<(u64, u64)>,
}

/// A ruling, by its decree and its place in that.
type Filed = (Arc<Entered>, usize);

/// A ruling that names one of a trace's seals.
struct Hit<'a> {
    entered: &'a Entered,
    change: &'a Change,
    /// The position of that seal.
    seal: u64,
}

fn runs(ruling: &Ruling) -> impl Iterator<Item = (u64, u64)> {
    (ruling.batches.start() / BATCHES_TOGETHER..=ruling.batches.end() / BATCHES_TOGETHER)
        .map(|run| (ruling.sealer, run))
}

impl State {
    /// In order of position.
    fn hits(&self, trace: TraceId, sealer: u64, cohort: Cohort, seal: u64) -> impl Iterator<Item = Hit<'_>> {
        let filed = self.by_batch.get(&(sealer, cohort.batch / BATCHES_TOGETHER)).map_or(&[][..], Vec::as_slice);
        let later = &filed[filed.partition_point(|(entered, _)| entered.position < seal)..];
        later.iter().filter_map(move |(entered, place)| {
            let ruling = &entered.decree.rulings[*place];
            ruling.names(trace, sealer, cohort).then_some(Hit { entered, change: &ruling.change, seal })
        })
    }
}

impl Docket {
    fn read(&self) -> RwLockReadGuard<'_, State> {
        self.0.read().expect("no holder panics")
    }

    /// Decrees come in order of position, and a replay may bring some again.
    pub fn enter(&self, entered: Arc<Entered>) {
        let state = &mut *self.0.write().expect("no holder panics");
        if state.by_position.insert(entered.position, entered.clone()).is_some() {
            return;
        }
        state.names.insert((entered.decree.author, entered.decree.serial));
        for (place, ruling) in entered.decree.rulings.iter().enumerate() {
            runs(ruling).for_each(|run| state.by_batch.entry(run).or_default().push((entered.clone(), place)));
        }
    }

    /// Drops the decrees up to this position. Every trace that they name has expired.
    pub fn forget_through(&self, position: u64) {
        let state = &mut *self.0.write().expect("no holder panics");
        let mut touched = BTreeSet::new();
        for (_, entered) in state.by_position.extract_if(..=position, |_, _| true) {
            state.names.remove(&(entered.decree.author, entered.decree.serial));
            touched.extend(entered.decree.rulings.iter().flat_map(runs));
        }
        for run in touched {
            let filed = state.by_batch.entry(run).or_default();
            filed.retain(|(entered, _)| entered.position > position);
            if filed.is_empty() {
                state.by_batch.remove(&run);
            }
        }
    }

    /// The position of the newest decree, or zero if there is none.
    pub fn last_position(&self) -> u64 {
        self.read().by_position.last_key_value().map_or(0, |(&position, _)| position)
    }

    pub fn has(&self, decree: &Decree) -> bool {
        self.read().names.contains(&(decree.author, decree.serial))
    }

    /// The decrees from this position on.
    pub fn since(&self, position: u64) -> Vec<Arc<Entered>> {
        self.read().by_position.range(position..).map(|(_, entered)| entered.clone()).collect()
    }

    /// Adds to a trace's seals what the rulings make of them.
    ///
    /// The log may grow while the seals are looked up. So `known` must be [`Self::last_position`] from before that, and
    /// a later ruling counts only if a seal follows it. Otherwise it could take the number of a seal that was missed.
    pub fn rule(&self, trace: TraceId, revisions: &mut [Revision], known: u64) {
        let through = revisions.last().map_or(0, |last| last.seal.position).max(known);
        let state = self.read();
        let hits =
            revisions.iter().filter_map(|it| Some(state.hits(trace, it.sealer, it.filing.cohort?, it.seal.position)));
        let mut hits: Vec<Hit<'_>> = hits.flatten().filter(|hit| hit.entered.position <= through).collect();
        if hits.is_empty() {
            return;
        }
        hits.sort_by_key(|hit| hit.entered.position);
        let (mut rest, mut standing) = (&hits[..], Standing::default());
        for place in 0..revisions.len() {
            let next_seal = revisions.get(place + 1).map_or(u64::MAX, |next| next.seal.position);
            let (own, revision);
            (own, rest) = rest.split_at(rest.partition_point(|hit| hit.entered.position < next_seal));
            revision = &mut revisions[place];
            standing.carry_into(revision);
            for together in own.chunk_by(|one, other| one.entered.position == other.entered.position) {
                let ruled = standing.take(together, revision);
                revision.rulings.extend(ruled);
            }
        }
    }

    /// Whether a ruling before `until` gave one seal a doubt that never ends, so that no later one changes its verdict.
    pub(crate) fn is_doubted_for_good(
        &self,
        trace: TraceId,
        sealer: u64,
        cohort: Cohort,
        position: u64,
        until: u64,
    ) -> bool {
        let state = self.read();
        let mut earlier = state.hits(trace, sealer, cohort, position).take_while(|hit| hit.entered.position < until);
        earlier.any(|hit| hit.change.added().is_some_and(|(_, cause)| cause != Doubt::Unreachable))
    }

    /// The hosts whose silence rulings have added to one seal.
    pub fn gone(&self, trace: TraceId, sealer: u64, cohort: Cohort, position: u64) -> Box<[HostId]> {
        let state = self.read();
        let added = state.hits(trace, sealer, cohort, position).filter_map(|hit| hit.change.added());
        let hosts = added.filter(|&(_, cause)| cause == Doubt::Unreachable).map(|(host, _)| host);
        BTreeSet::from_iter(hosts).into_iter().collect()
    }

    /// Whether rulings have lifted every gap of its own from one seal.
    pub fn is_cleared(&self, trace: TraceId, sealer: u64, cohort: Cohort, position: u64) -> bool {
        let state = self.read();
        let lifted = |hit: Hit<'_>| if let Change::Lift(host) = hit.change { Some(*host) } else { None };
        let hosts: BTreeSet<HostId> = state.hits(trace, sealer, cohort, position).filter_map(lifted).collect();
        cohort.lacks_nothing_else && HostSum::of(hosts) == cohort.silent
    }

    /// Whether a trace with this one seal is complete after every ruling. It is cheaper than [`Self::rule`].
    pub(crate) fn is_complete(&self, trace: TraceId, sealer: u64, cohort: Cohort, position: u64) -> bool {
        let is_doubted = self.read().hits(trace, sealer, cohort, position).any(|hit| hit.change.added().is_some());
        !is_doubted && self.is_cleared(trace, sealer, cohort, position)
    }
}

/// What the rulings so far have done to a trace.
#[derive(Default)]
struct Standing<'a> {
    /// Each with the position at which it was last ruled.
    added: BTreeMap<(HostId, Doubt), (&'a Change, u64)>,
    /// From the latest seal.
    lifted: BTreeSet<HostId>,
}

impl<'a> Standing<'a> {
    fn carry_into(&mut self, revision: &mut Revision) {
        self.lifted.clear();
        self.added.retain(|&(_, cause), (_, at)| cause != Doubt::Unreachable || *at > revision.filing.heeded);
        revision.carried = self.added.values().map(|&(change, _)| change.clone()).collect();
        revision.complete &= self.added.is_empty();
    }

    /// The revision that one decree makes, if it changes anything.
    fn take(&mut self, hits: &[Hit<'a>], latest: &Revision) -> Option<Ruled> {
        let Entered { position, committed_unix_us, .. } = *hits.first()?.entered;
        let is_news = |hit: &&Hit<'a>| match *hit.change {
            Change::Add { ref host, cause, .. } => {
                let (key, change) = ((HostId::of(host), cause), hit.change);
                let first = self.added.get(&key).map(|&(first, _)| first);
                self.added.insert(key, (first.unwrap_or(change), position)).is_none()
            }
            Change::Lift(host) => {
                hit.seal == latest.seal.position
                    && !self.added.contains_key(&(host, Doubt::Unreachable))
                    && self.lifted.insert(host)
            }
        };
        let changes: Vec<Change> = hits.iter().filter(is_news).map(|hit| hit.change.clone()).collect();
        let is_cleared = |it: Cohort| it.lacks_nothing_else && it.silent == HostSum::of(self.lifted.iter().copied());
        let complete = self.added.is_empty() && latest.filing.cohort.is_some_and(is_cleared);
        (!changes.is_empty()).then_some(Ruled { position, committed_unix_us, complete, changes, follows_loss: false })
    }
}

#[cfg(test)]
mod tests;
