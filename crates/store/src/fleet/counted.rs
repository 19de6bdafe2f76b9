//! Where in a shard's log the traces lie that the ledger has counted, so that it can take back those that the shard loses.
//!
//! A shard loses the end of its log, if anything. The counts are kept by stretches of the log. Those past the cut are lost whole.
//! Of the one that the cut falls in, the shard counts again what is left. It also counts what expires of the oldest, which can no
//! longer be lost. A stretch is counted again too when one of its entries becomes void, as a head does whose body is lost.

use std::collections::BTreeSet;
use std::ops::Range;

use backtrail_model::Class;
use serde::{Deserialize, Serialize};

const MOST_STRETCHES: usize = 64;
/// The log from before the first stretch is counted in so many.
const EARLIER_STRETCHES: u64 = 16;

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
    /// While it is counted again: what has been found again so far.
    recount: Option<Count>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Counted {
    /// No counted entry has a later term. Zero if that is not known.
    pub term: u64,
    /// In order of position.
    stretches: Vec<Stretch>,
    /// The date of the last counted entry, or zero. A lone node that is rolled back leads a term again, so only this shows that.
    #[serde(default, with = "backtrail_model::version::Since::<12>")]
    pub unix_us: u64,
    /// The void positions that the stretches allow for. `None` until the stretches reach back to the horizon.
    #[serde(default, with = "backtrail_model::version::Since::<12>")]
    voids: Option<BTreeSet<u64>>,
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
    /// The date of the entry that the ledger reaches with this, or zero.
    #[serde(default, with = "backtrail_model::version::Since::<12>")]
    pub unix_us: u64,
    /// The void positions past the horizon. `None` before cluster version 12.
    #[serde(default, with = "backtrail_model::version::Since::<12>")]
    pub voids: Option<BTreeSet<u64>>,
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

    /// Takes the void positions that are known here out of the survey.
    pub fn trim(&self, survey: &mut Survey) {
        if let Some((voids, known)) = survey.voids.as_mut().zip(self.voids.as_ref()) {
            voids.retain(|position| !known.contains(position));
        }
    }

    /// Whether a step that leaves the position as it is would change anything. Such a step may be taken twice.
    pub fn has_use_for(&self, survey: &Survey) -> bool {
        survey.recount.is_some()
            || survey.expired.is_some()
            || survey.voids.as_ref().is_some_and(|voids| !voids.is_empty() || self.voids.is_none())
            || self.stretches.iter().any(|it| it.has_expired(survey.horizon))
    }

    /// Returns the traces that have turned out to be lost.
    pub fn take(&mut self, Step { from, to, traces, survey }: Step) -> ByClass {
        survey.expired.iter().for_each(|expired| self.expire(expired));
        let mut lost = survey.recount.and_then(|found| self.recount(&found)).unwrap_or_default();
        if survey.voids.is_some() && self.voids.is_none() {
            self.count_earlier(survey.horizon + 1..from.min(to) + 1);
        }
        if to < from {
            lost = plus(lost, self.cut_after(to));
        } else if traces != ByClass::default() {
            self.push(Count { positions: from + 1..to + 1, traces });
        }
        if let Some(voids) = survey.voids {
            self.recount_around(voids, survey.horizon);
        }
        (self.term, self.unix_us) = (survey.term, survey.unix_us);
        self.stretches.retain(|it| !it.has_expired(survey.horizon));
        lost
    }

    /// Has the shard count those of the positions that come before the first stretch. Versions before 11 kept no stretches.
    fn count_earlier(&mut self, Range { start, end }: Range<u64>) {
        let end = self.stretches.first().map_or(end, |first| first.count.positions.start.min(end));
        let len = end.saturating_sub(start).div_ceil(EARLIER_STRETCHES).max(1);
        let stretch = |first: u64| {
            let mut stretch =
                Stretch { count: Count { positions: first..end.min(first + len), ..<_>::default() }, recount: None };
            stretch.begin_recount();
            stretch
        };
        self.stretches.splice(0..0, (start..end).step_by(len as usize).map(stretch));
    }

    /// Has the shard count each stretch again that holds a new void. Those that have expired are forgotten.
    fn recount_around(&mut self, voids: BTreeSet<u64>, horizon: u64) {
        let known = self.voids.get_or_insert_default();
        for position in voids.into_iter().filter(|&position| known.insert(position)) {
            let holder = self.stretches.iter_mut().find(|it| it.count.positions.contains(&position));
            holder.into_iter().for_each(Stretch::begin_recount);
        }
        known.retain(|&position| position > horizon);
    }

    fn expire(&mut self, Count { positions, traces }: &Count) {
        if self.oldest().is_some_and(|oldest| oldest.start == positions.start) {
            let oldest = &mut self.stretches[0].count;
            (oldest.positions.start, oldest.traces) = (positions.end, minus(oldest.traces, *traces));
        }
    }

    fn cut_after(&mut self, position: u64) -> ByClass {
        self.voids.iter_mut().for_each(|voids| voids.retain(|&void| void <= position));
        let lost = self.stretches.extract_if(.., |it| it.count.positions.start > position);
        let lost = lost.map(|it| it.count.traces).fold(ByClass::default(), plus);
        if let Some(last) = self.stretches.last_mut().filter(|last| last.count.positions.end > position + 1) {
            last.count.positions.end = position + 1;
            last.begin_recount();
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
    fn begin_recount(&mut self) {
        let start = self.count.positions.start;
        self.recount = Some(Count { positions: start..start, ..Count::default() });
    }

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

    #[test]
    fn traces_from_before_there_were_stretches_count_as_lost_too() {
        let mut rig = Rig { log: vec![Class::Error; 1000], ..Rig::default() };
        rig.store([Class::Slow; 10]);
        rig.step(1010, Survey { voids: Some(BTreeSet::new()), ..Survey::default() });
        while rig.recount().is_some() {}
        let lost = rig.cut(300);
        while rig.recount().is_some() {}
        assert_eq!(rig.lost, lost);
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
