//! Asking the term index which segments a search can skip.

use std::sync::Arc;

use super::run::Run;
use super::scheduler::Allowance;
use super::segment::Segment;
use backtrail_query::Hashes;

/// The term index lists a segment under this hash if it lacks some of the segment's terms.
pub(super) const ANY_TERM: u64 = 0x6c62_272e_07bb_0142;

/// One search's use of a shard's runs. It reads a run only when it comes to one of that run's segments.
pub(super) struct Skipper<'a> {
    runs: &'a [Arc<Run>],
    conditions: &'a Hashes,
    allowance: &'a Allowance,
    /// For each run that has been read, whether each of its segments may meet every condition.
    answers: Vec<Option<Vec<bool>>>,
}

impl<'a> Skipper<'a> {
    pub fn new(runs: &'a [Arc<Run>], conditions: &'a Hashes, allowance: &'a Allowance) -> Self {
        Self { runs, conditions, allowance, answers: vec![None; runs.len()] }
    }

    /// True only if none of the segment's rows meets every condition. A segment that no run covers is never skipped.
    pub fn skips(&mut self, segment: &Segment) -> bool {
        let commits = segment.commits();
        let spans = |run: &Run| run.segments().first() <= Some(&commits) && Some(&commits) <= run.segments().last();
        let mut near = self.runs.iter().zip(&mut self.answers).filter(|(run, _)| spans(run));
        let found = near.find_map(|(run, answer)| Some((run, answer, run.segments().binary_search(&commits).ok()?)));
        let Some((run, answer, ordinal)) = found else { return false };
        !answer.get_or_insert_with(|| self.allowance.scan(|| may_meet(run, self.conditions)))[ordinal]
    }
}

/// A condition that cannot be looked up may be met anywhere.
fn may_meet(run: &Run, conditions: &Hashes) -> Vec<bool> {
    let mut possible = vec![true; run.segments().len()];
    for holders in conditions.iter().filter_map(|hashes| run.may_hold(hashes).ok()) {
        possible.iter_mut().zip(holders).for_each(|(possible, holds)| *possible &= holds);
        if !possible.contains(&true) {
            break;
        }
    }
    if possible.contains(&false) {
        let Ok(unlisted) = run.may_hold(&[ANY_TERM]) else { return vec![true; possible.len()] };
        possible.iter_mut().zip(unlisted).for_each(|(possible, is_unlisted)| *possible |= is_unlisted);
    }
    possible
}
