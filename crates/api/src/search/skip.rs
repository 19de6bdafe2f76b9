//! Scanning a shard's rows, but for those that the term index or the [measured extremes](super::measure) rule out.

use std::cell::LazyCell;
use std::sync::Arc;

use backtrail_query::{Extremes, Hashes, Reach, Reaches};

use super::index::View;
use super::run::Run;
use super::scheduler::Allowance;
use super::segment::{Row, Segment};
use super::shard::Unreadable;

/// The term index lists a segment under this hash if it lacks some of the segment's terms.
pub(super) const ANY_TERM: u64 = 0x6c62_272e_07bb_0142;

/// One search's use of a shard's runs. It reads a run only when it comes to one of that run's segments.
pub(super) struct Skipper<'a> {
    view: &'a View,
    conditions: &'a Hashes,
    reaches: &'a Reaches,
    allowance: &'a Allowance,
    /// For each run that has been read, whether each of its segments may meet every condition.
    answers: Vec<Option<Vec<bool>>>,
    buffers: [Vec<u8>; 3],
}

impl<'a> Skipper<'a> {
    pub fn new(view: &'a View, conditions: &'a Hashes, reaches: &'a Reaches, allowance: &'a Allowance) -> Self {
        Self { view, conditions, reaches, allowance, answers: vec![None; view.runs.len()], buffers: <_>::default() }
    }

    /// As [`Segment::scan`]. It may leave out rows that cannot meet every condition.
    pub fn scan(
        &mut self,
        segment: &Arc<Segment>,
        hashes: &Hashes,
        each: impl FnMut(Row, u32),
    ) -> Result<(), Unreadable> {
        let unmet_through = self.unmet_through(segment.table.after);
        if unmet_through >= segment.table.through || self.skips(segment) {
            return Ok(());
        }
        let scanned = self.allowance.scan(|| segment.scan(hashes, &mut self.buffers, after(unmet_through, each)));
        scanned.map_err(|error| Unreadable(segment.clone(), error))
    }

    /// The same for the rows that are in no segment yet.
    pub fn scan_draft(&self, hashes: &Hashes, each: impl FnMut(Row, u32)) {
        let (draft, unmet_through) = (&self.view.draft, self.unmet_through(self.view.draft.after));
        if unmet_through < draft.through {
            draft.scan(hashes, after(unmet_through, each));
        }
    }

    /// The position up to which the measured extremes rule out the rows that follow this one.
    fn unmet_through(&self, after: u64) -> u64 {
        let measured = self.view.measured.get(&after).filter(|it| !it.extremes.may_meet(self.reaches));
        measured.map_or(after, |measured| measured.through)
    }

    /// True only if none of the segment's rows meets every condition. A segment that no run covers is never skipped.
    fn skips(&mut self, segment: &Segment) -> bool {
        let commits = segment.commits();
        let spans = |run: &Run| run.segments().first() <= Some(&commits) && Some(&commits) <= run.segments().last();
        let mut near = self.view.runs.iter().zip(&mut self.answers).filter(|(run, _)| spans(run));
        let found = near.find_map(|(run, answer)| Some((run, answer, run.segments().binary_search(&commits).ok()?)));
        let Some((run, answer, ordinal)) = found else { return false };
        !answer.get_or_insert_with(|| self.allowance.scan(|| may_meet(run, self.conditions, self.reaches)))[ordinal]
    }
}

fn after(position: u64, mut each: impl FnMut(Row, u32)) -> impl FnMut(Row, u32) {
    move |row, met| {
        if row.position > position {
            each(row, met);
        }
    }
}

/// A condition that cannot be looked up may be met anywhere.
fn may_meet(run: &Run, conditions: &Hashes, reaches: &Reaches) -> Vec<bool> {
    let mut possible = vec![true; run.segments().len()];
    // Releases up to 0.7.0 listed no extremes.
    let has_extremes = LazyCell::new(|| run.may_hold(&[Extremes::MARK]).ok());
    let may_reach = |any: &Vec<Reach>| {
        let has_extremes = has_extremes.as_ref()?;
        let reached = run.may_hold(&Vec::from_iter(any.iter().flat_map(|reach| reach.hashes()))).ok()?;
        Some(Vec::from_iter(reached.into_iter().zip(has_extremes).map(|(is_reached, has)| is_reached || !has)))
    };
    let by_terms = conditions.iter().filter_map(|hashes| run.may_hold(hashes).ok());
    for holders in by_terms.chain(reaches.iter().filter_map(may_reach)) {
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

#[test]
fn a_segment_that_an_earlier_release_indexed_may_hold_any_number() {
    let dir = tempfile::tempdir().unwrap();
    let run = |place: u64, hashes: &[u64]| Run::of_segment(dir.path(), (place, place + 1), hashes.to_vec()).unwrap();
    let runs = [run(0, &[7]), run(1, &[7, Extremes::MARK]), run(2, &[Extremes::MARK, ANY_TERM])].map(Arc::new);
    let terms = backtrail_query::Terms { attributes: vec!["rows>5".parse().unwrap()], ..<_>::default() };
    assert_eq!(may_meet(&Run::merge(dir.path(), &runs).unwrap(), &Vec::new(), &terms.reaches()), [true, false, true]);
}
