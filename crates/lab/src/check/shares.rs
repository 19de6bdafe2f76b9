//! The shares of a run's traces that are complete, whole or in time.

use backtrail_model::Class;

use super::audit::{Fate, Outcome};
use super::deadlines::{self, DEADLINE_MS};
use super::expectations::Evidence;
use crate::scenario::Expect;

impl Evidence<'_> {
    /// What is wrong, if `expect` is about a share and that is too small. A share of no traces is too small.
    pub(super) fn share_failure(&self, expect: Expect) -> Option<String> {
        let sighting = |outcome: &Outcome| self.audit.watched.sighting(outcome.key);
        let is_complete = |o: &Outcome| deadlines::complete_after_ms(o, sighting(o)) <= DEADLINE_MS;
        let is_whole = |o: &Outcome| deadlines::whole_after_ms(o, sighting(o)).is_some_and(|ms| ms <= DEADLINE_MS);
        let is_in = |name: &str, o: &Outcome| self.audit.subject.schedule.streams[o.key.stream()].name == name;
        match expect {
            Expect::CompleteShare(name, least) => self.too_few(least, |o| is_in(name, o), is_complete),
            Expect::CompleteOrRemoteShare(name, least) => {
                self.too_few(least, |o| is_in(name, o) && o.is_read, |o| is_complete(o) || is_whole(o) && o.is_remote)
            }
            Expect::RemoteShare(least) => {
                self.too_few(least, |o| o.whole_revision > 0 && !is_complete(o), |o| o.is_remote)
            }
            Expect::WholeShare(least) => {
                self.too_few(least, |o| o.is_read && (o.whole_revision > 0 || !o.is_harmed), is_whole)
            }
            Expect::ErrorsInTime(least) => self.too_few(least, |o| o.is_read && o.class == Class::Error, is_whole),
            Expect::StoredInTime(name, least) => {
                self.too_few(least, |o| is_in(name, o) && o.is_read && o.fate == Fate::Stored, is_whole)
            }
            _ => None,
        }
    }

    fn too_few(
        &self,
        least: f64,
        counts: impl Fn(&Outcome) -> bool,
        holds: impl Fn(&Outcome) -> bool,
    ) -> Option<String> {
        let counted = self.audited.outcomes.iter().filter(|outcome| counts(outcome));
        let (good, all) = counted.fold((0_u32, 0_u32), |(good, all), it| (good + u32::from(holds(it)), all + 1));
        let share = f64::from(good) / f64::from(all.max(1));
        (share < least).then(|| format!("{good} of {all}, which is {:.2}%", 100.0 * share))
    }
}
