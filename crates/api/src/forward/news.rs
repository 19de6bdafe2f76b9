//! Which revisions a commit gives the backend: every seal's, and each ruling's that changed a verdict.

use std::collections::BTreeSet;

use backtrail_model::TraceId;

use super::unsettled::Unsettled;
use crate::{Commit, Docket, Entered, Revision, Store, Unavailable};

const COMMITS_AT_ONCE: usize = 32;

/// A revision that is to be sent, if its trace has it.
#[derive(Clone, Copy)]
pub(super) enum News {
    /// Seals count from 1.
    Seal(u32),
    /// The ruling at this position.
    Ruling(u64),
}

impl News {
    /// The revision's number, and how many of the trace's seals were sent before it.
    pub fn find(self, all: &[Revision]) -> Option<(usize, usize)> {
        match self {
            Self::Seal(number) => {
                let (_, earlier) = all.get(..number as usize)?.split_last()?;
                Some((Revision::count(earlier) + 1, earlier.len()))
            }
            Self::Ruling(position) => {
                let (seal, earlier) = all[..all.partition_point(|it| it.seal.position < position)].split_last()?;
                let place = seal.rulings.iter().position(|ruled| ruled.position == position)?;
                let (_, was_complete) = seal.verdicts().nth(place)?;
                let number = Revision::count(earlier) + 2 + place;
                (seal.rulings[place].complete != was_complete).then_some((number, earlier.len() + 1))
            }
        }
    }
}

/// Gives a commit's news in parts. A decree's may be millions, and come from the commits of the seals that it names.
pub(super) struct Parts<'a> {
    commit: &'a Commit,
    /// The last commit that has been read.
    after: u64,
    /// Every commit is read up to this position, and after it only those that the decree concerns.
    scanned_through: u64,
    concerned: BTreeSet<u64>,
    /// A decree may name several seals of one trace.
    later_seals: foldhash::HashSet<TraceId>,
}

impl<'a> Parts<'a> {
    pub fn of(commit: &'a Commit, unsettled: &Unsettled) -> Self {
        let of_decree = |entered: &Entered| (entered.after, unsettled.concerned_by(&entered.decree));
        let (after, concerned) = commit.decree.as_deref().map(of_decree).unwrap_or_default();
        Self { commit, after, scanned_through: unsettled.known_after, concerned, later_seals: <_>::default() }
    }

    /// The position after which a decree has commits read next, and how many.
    fn next_read(&self) -> Option<(u64, usize)> {
        if self.after < self.scanned_through {
            return Some((self.after, COMMITS_AT_ONCE));
        }
        let &first = self.concerned.range(self.after + 1..).next()?;
        let &last = self.concerned.range(first..first + COMMITS_AT_ONCE as u64).next_back()?;
        Some((first - 1, (last + 1 - first) as usize))
    }

    pub async fn next(&mut self, store: &dyn Store, shard: u32) -> Result<Option<Vec<(TraceId, News)>>, Unavailable> {
        let position = self.commit.position;
        if self.after >= position {
            return Ok(None);
        }
        let Some(entered) = &self.commit.decree else {
            self.after = position;
            return Ok(Some(
                self.commit.seals()?.iter().map(|&(entry, number)| (entry.trace, News::Seal(number))).collect(),
            ));
        };
        let Some((after, limit)) = self.next_read() else { return Ok(None) };
        let commits = store.commits(shard, after, limit).await?;
        self.after = commits.last().map_or(position, |last| last.position);
        let (mut named, docket) = (Vec::new(), store.docket(shard)?);
        for commit in commits.iter().filter(|commit| commit.position < position) {
            named.extend(named_in(commit, entered, &docket)?);
        }
        named.sort_unstable();
        named.dedup();
        Ok(Some(named.into_iter().map(|trace| (trace, News::Ruling(position))).collect()))
    }

    /// False for a ruling on a trace with several seals that has been met before.
    pub fn is_new(&mut self, trace: TraceId, all: &[Revision]) -> bool {
        self.commit.decree.is_none() || all.len() == 1 || self.later_seals.insert(trace)
    }
}

/// The commit's traces whose verdict the decree may have changed.
fn named_in(commit: &Commit, entered: &Entered, docket: &Docket) -> Result<impl Iterator<Item = TraceId>, Unavailable> {
    Ok(commit.seals()?.into_iter().filter_map(|(entry, _)| {
        let (trace, sealer, cohort) = (entry.trace, entry.attempt.sealer, entry.filing.cohort?);
        let is_named = entered.decree.rulings.iter().any(|ruling| ruling.names(trace, sealer, cohort));
        let is_settled =
            || docket.case_in_memory(trace, sealer, cohort, commit.position).is_doubted_for_good(entered.position);
        (is_named && !is_settled()).then_some(trace)
    }))
}
