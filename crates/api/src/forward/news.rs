//! Which revisions a commit gives the backend: every seal's, and each ruling's that changed a verdict or a doubt.

use std::collections::BTreeSet;

use backtrail_model::TraceId;

use super::unsettled::{Unsettled, inherited_suspects, may_concern, once_doubted_for_good, suspects_of};
use crate::{Commit, Docket, Entered, Revision, Store, Unavailable};

const COMMITS_AT_ONCE: usize = 32;

/// A revision that is to be sent, if its trace has it.
#[derive(Clone, Copy)]
pub(super) enum News {
    /// Its number within its stay, from 1, and its position.
    Seal(u32, u64),
    Ruling {
        position: u64,
        names_suspect: bool,
    },
}

pub(super) struct Found {
    pub revision: usize,
    /// How many of the trace's seals were sent before it.
    pub seals_sent: usize,
    /// It is news only if its doubt differs from that of the revision before.
    pub needs_new_doubt: bool,
}

impl News {
    pub fn find(self, all: &[Revision]) -> Option<Found> {
        match self {
            Self::Seal(number, position) => {
                let stay = all.iter().rposition(|it| it.begins_sequel && it.seal.position <= position).unwrap_or(0);
                let (_, earlier) = all.get(..stay + number as usize)?.split_last()?;
                Some(Found {
                    revision: Revision::count(earlier) + 1,
                    seals_sent: earlier.len(),
                    needs_new_doubt: false,
                })
            }
            Self::Ruling { position, names_suspect } => {
                let (seal, earlier) = all[..all.partition_point(|it| it.seal.position < position)].split_last()?;
                let place = seal.rulings.iter().position(|ruled| ruled.position == position)?;
                let (_, was_complete) = seal.verdicts().nth(place)?;
                let (revision, seals_sent) = (Revision::count(earlier) + 2 + place, earlier.len() + 1);
                let needs_new_doubt = seal.rulings[place].complete == was_complete;
                // The suspects were those of the seal that the ruling names, which may not be the latest.
                let may_be_news = !needs_new_doubt || names_suspect || !earlier.is_empty();
                may_be_news.then_some(Found { revision, seals_sent, needs_new_doubt })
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
        let of_decree = |entered: &Entered| (entered.after, unsettled.concerned_by(entered));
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
                self.commit
                    .seals()?
                    .iter()
                    .map(|&(entry, number)| (entry.trace, News::Seal(number, position)))
                    .collect(),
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
        let news = |(trace, names_suspect)| (trace, News::Ruling { position, names_suspect });
        Ok(Some(named.into_iter().map(news).collect()))
    }

    /// False for a ruling on a trace with several seals that has been met before.
    pub fn is_new(&mut self, trace: TraceId, all: &[Revision]) -> bool {
        self.commit.decree.is_none() || all.len() == 1 || self.later_seals.insert(trace)
    }
}

/// The commit's traces whose verdict or doubt the decree may have changed, each with whether it names a suspect.
fn named_in(
    commit: &Commit,
    entered: &Entered,
    docket: &Docket,
) -> Result<impl Iterator<Item = (TraceId, bool)>, Unavailable> {
    Ok(commit.seals()?.into_iter().filter_map(|(entry, number)| {
        if may_concern(&entered.decree, inherited_suspects(commit, &entry, number)) {
            return Some((entry.trace, true));
        }
        let (trace, sealer, cohort) = (entry.trace, entry.attempt.sealer, entry.filing.cohort?);
        let own = || entered.decree.rulings.iter().filter(|ruling| ruling.names(trace, sealer, cohort));
        own().next()?;
        let names_any = |suspects| own().any(|ruling| ruling.change.may_concern(suspects));
        let suspects = suspects_of(commit, &entry);
        match docket.case_in_memory(trace, sealer, cohort, commit.position).is_doubted_for_good(entered.position) {
            true => names_any(once_doubted_for_good(suspects)).then_some((trace, true)),
            false => Some((trace, names_any(suspects))),
        }
    }))
}
