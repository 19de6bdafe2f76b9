//! Where in a shard's log the traces lie that the ledger has counted, so that it can take back those that the shard loses.
//!
//! A shard loses the end of its log, if anything. The counts are kept by stretches of the log. Those past the cut are lost whole.
//! Of the one that the cut falls in, the shard counts again what is left. It also counts what expires of the oldest, which can no
//! longer be lost.

use std::ops::Range;

use backtrail_model::Class;
use serde::{Deserialize, Serialize};

const MOST_STRETCHES: usize = 64;

pub type ByClass = [u64; Class::ALL.len()];

pub fn by_class(classes: impl IntoIterator<Item = Class>) -> ByClass {
    let mut traces = ByClass::default();
    classes.into_iter().for_each(|class| traces[class as usize] += 1);
    traces
}

pub(super) fn plus(one: ByClass, other: ByClass) -> ByClass {
    std::array::from_fn(|class| one[class].saturating_add(other[class]))
}

fn minus(one: ByClass, other: ByClass) -> ByClass {
    std::array::from_fn(|class| one[class].saturating_sub(other[class]))
}

/// The traces that were stored at some positions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Count {
    pub positions: Range<u64>,
    pub traces: ByClass,
}

impl Count {
    fn extend(&mut self, next: &Self) {
        (self.positions.end, self.traces) = (next.positions.end, plus(self.traces, next.traces));
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Stretch {
    count: Count,
    /// If it has lost its end: what has been found again so far.
    recount: Option<Count>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Counted {
    /// No counted entry has a later term. Zero if that is not known.
    pub term: u64,
    /// In order of position.
    stretches: Vec<Stretch>,
}

/// What a shard's leader says of its log, beside its new commits.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Survey {
    pub term: u64,
    /// The last expired position.
    pub horizon: u64,
    /// Of the first of the positions that it was asked to count again.
    pub recount: Option<Count>,
    /// Of the first of the oldest stretch's positions, if they have expired.
    #[serde(default, with = "backtrail_model::version::Since::<12>")]
    pub expired: Option<Count>,
}

/// One shard's part of a tally.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Step {
    /// The ledger's position before and after. It goes back if the shard has lost what lay between.
    pub from: u64,
    pub to: u64,
    pub traces: ByClass,
    pub survey: Survey,
}

impl Counted {
    /// The positions that the shard must count again.
    pub fn to_recount(&self) -> Option<Range<u64>> {
        self.stretches.iter().find_map(|it| Some(it.recount.as_ref()?.positions.end..it.count.positions.end))
    }

    /// The positions whose traces the shard must count as they expire.
    pub fn oldest(&self) -> Option<Range<u64>> {
        self.stretches.first().filter(|it| it.recount.is_none()).map(|it| it.count.positions.clone())
    }

    /// Whether a step that leaves the position as it is would change anything. Such a step may be taken twice.
    pub fn has_use_for(&self, survey: &Survey) -> bool {
        survey.recount.is_some()
            || survey.expired.is_some()
            || self.stretches.iter().any(|it| it.has_expired(survey.horizon))
    }

    /// Returns the traces that have turned out to be lost.
    pub fn take(&mut self, Step { from, to, traces, survey }: Step) -> ByClass {
        survey.expired.iter().for_each(|expired| self.expire(expired));
        let mut lost = survey.recount.and_then(|found| self.recount(&found)).unwrap_or_default();
        if to < from {
            lost = plus(lost, self.cut_after(to));
        } else if traces != ByClass::default() {
            self.push(Count { positions: from + 1..to + 1, traces });
        }
        self.term = survey.term;
        self.stretches.retain(|it| !it.has_expired(survey.horizon));
        lost
    }

    fn expire(&mut self, Count { positions, traces }: &Count) {
        if self.oldest().is_some_and(|oldest| oldest.start == positions.start) {
            let oldest = &mut self.stretches[0].count;
            (oldest.positions.start, oldest.traces) = (positions.end, minus(oldest.traces, *traces));
        }
    }

    fn cut_after(&mut self, position: u64) -> ByClass {
        let lost = self.stretches.extract_if(.., |it| it.count.positions.start > position);
        let lost = lost.map(|it| it.count.traces).fold(ByClass::default(), plus);
        if let Some(last) = self.stretches.last_mut().filter(|last| last.count.positions.end > position + 1) {
            let start = last.count.positions.start;
            last.count.positions.end = position + 1;
            last.recount = Some(Count { positions: start..start, ..Count::default() });
        }
        lost
    }

    /// Returns what a stretch has lost, if this completes its recount.
    fn recount(&mut self, found: &Count) -> Option<ByClass> {
        let Stretch { count, recount } = self.stretches.iter_mut().find(|it| it.recount.is_some())?;
        recount.as_mut().filter(|so_far| so_far.positions.end == found.positions.start)?.extend(found);
        let before = std::mem::replace(count, recount.take_if(|all| all.positions == count.positions)?);
        Some(minus(before.traces, count.traces))
    }

    /// If there are too many stretches, the two neighbours with the fewest traces become one.
    fn push(&mut self, count: Count) {
        let all = &mut self.stretches;
        all.push(Stretch { count, recount: None });
        if all.len() <= MOST_STRETCHES {
            return;
        }
        let size = |it: &Stretch| it.recount.is_none().then(|| it.count.traces.iter().sum::<u64>());
        let pairs = (1..all.len()).filter_map(|later| Some((size(&all[later - 1])? + size(&all[later])?, later)));
        if let Some((_, later)) = pairs.min() {
            let Stretch { count, .. } = all.remove(later);
            all[later - 1].count.extend(&count);
        }
    }
}

impl Stretch {
    fn has_expired(&self, horizon: u64) -> bool {
        self.recount.is_none() && self.count.positions.end <= horizon + 1
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// A log with one trace at each position but the first.
    #[derive(Default)]
    struct Rig {
        log: Vec<Class>,
        counted: Counted,
        lost: ByClass,
    }

    impl Rig {
        fn step(&mut self, from: usize, survey: Survey) {
            let traces = by_class(self.log.iter().skip(from).copied());
            let step = Step { from: from as u64, to: self.log.len() as u64, traces, survey };
            self.lost = plus(self.lost, self.counted.take(step));
        }

        fn store(&mut self, classes: impl IntoIterator<Item = Class>) {
            let from = self.log.len();
            self.log.extend(classes);
            self.step(from, Survey::default());
        }

        fn cut(&mut self, kept: usize) -> ByClass {
            let (from, lost) = (self.log.len(), by_class(self.log.drain(kept..)));
            self.step(from, Survey::default());
            lost
        }

        /// Counts a few positions again, and has that applied twice.
        fn recount(&mut self) -> Option<()> {
            let Range { start, end } = self.counted.to_recount()?;
            let positions = start..end.min(start + 5);
            let traces = by_class(positions.clone().map(|position| self.log[position as usize - 1]));
            let survey = Survey { recount: Some(Count { positions, traces }), ..Survey::default() };
            (0..2).for_each(|_| self.step(self.log.len(), survey.clone()));
            Some(())
        }
    }

    #[test]
    fn every_cut_is_counted_exactly_even_during_a_recount() {
        for seed in 0..50 {
            let (mut random, mut rig, mut lost) = (StdRng::seed_from_u64(seed), Rig::default(), ByClass::default());
            for _ in 0..2000 {
                match random.random_range(0..30) {
                    0 => lost = plus(lost, rig.cut(rig.log.len().saturating_sub(random.random_range(0..100)))),
                    1..5 => _ = rig.recount(),
                    size => rig.store((0..size / 3).map(|_| Class::ALL[random.random_range(0..3)])),
                }
            }
            while rig.recount().is_some() {}
            assert_eq!(rig.lost, lost, "seed {seed}");
            assert!(rig.counted.stretches.len() <= MOST_STRETCHES);
        }
    }

    /// What a shard is found to have lost, that loses all of 10,000 traces when so many have expired.
    fn lost_after(horizon: u64) -> u64 {
        let mut rig = Rig::default();
        (0..10_000).for_each(|_| rig.store([Class::Error]));
        rig.step(rig.log.len(), Survey { horizon, ..Survey::default() });
        let positions = rig.counted.oldest().map(|oldest| oldest.start..horizon + 1).filter(|it| !it.is_empty());
        let traces = |positions: &Range<u64>| by_class(positions.clone().map(|_| Class::Error));
        let expired = positions.map(|positions| Count { traces: traces(&positions), positions });
        (0..2).for_each(|_| rig.step(rig.log.len(), Survey { horizon, expired: expired.clone(), ..Survey::default() }));
        rig.cut(0);
        rig.lost[Class::Error as usize]
    }

    #[test]
    fn no_expired_trace_counts_as_lost() {
        assert_eq!([0, 5000, 10_000].map(lost_after), [10_000, 5000, 0]);
    }
}
