//! A shard's rulings, and the revisions that they make of a trace's seals.
//!
//! Every replica holds the same rulings at the same positions, and so numbers a trace's revisions alike.

mod files;

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use backtrail_model::open_calls::HostMask;
use backtrail_model::ruling::{Change, Cohort, Decree, HostSum};
use backtrail_model::{Doubt, HostId, TraceId};
use serde::{Deserialize, Serialize};

use self::files::File;
pub use self::files::{Archive, Docket, Filed, Run};
use crate::{Revision, Ruled};

/// A decree in a shard's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entered {
    pub position: u64,
    pub committed_unix_us: u64,
    /// The seals that it names all come after this position.
    pub after: u64,
    pub decree: Decree,
}

/// A ruling that names one of a trace's seals.
struct Hit<'a> {
    filed: &'a Filed,
    /// The position of that seal.
    seal: u64,
}

/// The rulings that may name one seal.
pub struct Case {
    file: File,
    trace: TraceId,
    sealer: u64,
    cohort: Cohort,
    position: u64,
}

impl Case {
    /// In order of position.
    fn hits(&self) -> impl Iterator<Item = Hit<'_>> {
        let later = self.file.after(self.position, self.cohort.silent);
        let named = later.filter(|filed| filed.ruling.names(self.trace, self.sealer, self.cohort));
        named.map(|filed| Hit { filed, seal: self.position })
    }

    fn changes(&self) -> impl Iterator<Item = &Change> {
        self.hits().map(|hit| &hit.filed.ruling.change)
    }

    /// Whether a ruling before `until` gave the seal a doubt that never ends, so that no later one changes its verdict.
    pub(crate) fn is_doubted_for_good(&self, until: u64) -> bool {
        let mut earlier = self.hits().take_while(|hit| hit.filed.position < until);
        earlier.any(|hit| hit.filed.ruling.change.added().is_some_and(|(_, cause)| cause != Doubt::Unreachable))
    }

    /// Whether a ruling may have made the doubt of a seal with these suspects near, or remote.
    pub(crate) fn may_change_doubt(&self, suspects: HostMask, is_near: bool) -> bool {
        self.changes().any(|change| change.may_concern(suspects) || change.may_concern_bystanders(is_near))
    }

    /// The hosts whose silence rulings have added to the seal.
    pub fn gone(&self) -> Box<[HostId]> {
        let added = self.changes().filter_map(Change::added);
        let hosts = added.filter(|&(_, cause)| cause == Doubt::Unreachable).map(|(host, _)| host);
        BTreeSet::from_iter(hosts).into_iter().collect()
    }

    /// Whether rulings have lifted every gap of its own from the seal.
    pub fn is_cleared(&self) -> bool {
        let lifted = |change: &Change| if let Change::Lift(host) = change { Some(*host) } else { None };
        let hosts: BTreeSet<HostId> = self.changes().filter_map(lifted).collect();
        self.cohort.lacks_nothing_else && HostSum::of(hosts) == self.cohort.silent
    }

    /// Whether a trace with this one seal is complete after every ruling. It is cheaper than [`Docket::rule`].
    pub(crate) fn is_complete(&self) -> bool {
        !self.changes().any(|change| change.added().is_some()) && self.is_cleared()
    }
}

impl Docket {
    /// For the seal at a position. It may wait for the disk.
    pub fn case(&self, trace: TraceId, sealer: u64, cohort: Cohort, position: u64) -> io::Result<Case> {
        Ok(Case { file: self.file(Run::of(sealer, cohort.batch))?, trace, sealer, cohort, position })
    }

    /// The same, with only the rulings that are in memory.
    pub(crate) fn case_in_memory(&self, trace: TraceId, sealer: u64, cohort: Cohort, position: u64) -> Case {
        Case { file: self.file_in_memory(Run::of(sealer, cohort.batch)), trace, sealer, cohort, position }
    }

    /// Adds to a trace's seals what the rulings make of them. It may wait for the disk.
    ///
    /// The log may grow while the seals are looked up. So `known` must be [`Self::last_position`] from before that, and
    /// a later ruling counts only if a seal follows it. Otherwise it could take the number of a seal that was missed.
    pub fn rule(&self, trace: TraceId, revisions: &mut [Revision], known: u64) -> io::Result<()> {
        let through = revisions.last().map_or(0, |last| last.seal.position).max(known);
        let case = |it: &Revision| Some(self.case(trace, it.sealer, it.filing.cohort?, it.seal.position));
        let cases: Vec<Case> = revisions.iter().filter_map(case).collect::<io::Result<_>>()?;
        let mut hits: Vec<_> = cases.iter().flat_map(Case::hits).filter(|hit| hit.filed.position <= through).collect();
        if hits.is_empty() {
            return Ok(());
        }
        hits.sort_by_key(|hit| hit.filed.position);
        let (mut rest, mut standing) = (&hits[..], Standing::default());
        for place in 0..revisions.len() {
            let next_seal = revisions.get(place + 1).map_or(u64::MAX, |next| next.seal.position);
            let (own, revision);
            (own, rest) = rest.split_at(rest.partition_point(|hit| hit.filed.position < next_seal));
            revision = &mut revisions[place];
            standing.carry_into(revision);
            for together in own.chunk_by(|one, other| one.filed.position == other.filed.position) {
                let ruled = standing.take(together, revision);
                revision.rulings.extend(ruled);
            }
        }
        Ok(())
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
        let Filed { position, committed_unix_us, .. } = *hits.first()?.filed;
        let is_news = |hit: &&Hit<'a>| match hit.filed.ruling.change {
            Change::Add { ref host, cause, .. } | Change::Doubt { ref host, cause, .. } => {
                let (key, change) = ((HostId::of(host), cause), &hit.filed.ruling.change);
                let first = self.added.get(&key).map(|&(first, _)| first);
                self.added.insert(key, (first.unwrap_or(change), position)).is_none()
            }
            Change::Lift(host) => {
                hit.seal == latest.seal.position
                    && !self.added.contains_key(&(host, Doubt::Unreachable))
                    && self.lifted.insert(host)
            }
        };
        let changes: Vec<Change> = hits.iter().filter(is_news).map(|hit| hit.filed.ruling.change.clone()).collect();
        let is_cleared = |it: Cohort| it.lacks_nothing_else && it.silent == HostSum::of(self.lifted.iter().copied());
        let complete = self.added.is_empty() && latest.filing.cohort.is_some_and(is_cleared);
        (!changes.is_empty()).then_some(Ruled { position, committed_unix_us, complete, changes, follows_loss: false })
    }
}

#[cfg(test)]
mod tests;
