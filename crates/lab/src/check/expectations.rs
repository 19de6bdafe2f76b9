//! What a scenario must show beyond the promises.

use std::collections::{BTreeMap, BTreeSet};

use backtrail_model::Class;
use backtrail_node::Role;

use super::audit::{Audit, Audited, Fate};
use super::deadlines::DEADLINE_MS;
use super::{Findings, Promise};
use crate::player::USUAL_RING_BYTES;
use crate::report::{Report, StreamReport};
use crate::scenario::Expect;
use crate::usage::{LAB, ROLES, Timeline};
use crate::watch::{OwnWork, Reads};

/// Two polls, by which two equal waits can differ.
const POLLING_ERROR_MS: u32 = 40;
/// The longest trail that the format allows.
const MAX_HEADER: u64 = 128;

pub struct Evidence<'a> {
    pub report: &'a Report,
    pub audit: &'a Audit,
    pub audited: &'a Audited,
    pub timeline: &'a Timeline,
}

impl Evidence<'_> {
    pub fn check(&self, expects: &[Expect], findings: &mut Findings) {
        let is_timed = self.report.setting.timed;
        for &expect in expects.iter().filter(|expect| is_timed || !is_about_speed(expect)) {
            if let Some(detail) = self.failure(expect) {
                let promise =
                    if matches!(expect, Expect::ErrorsFavoured) { Promise::Counted } else { Promise::Scenario };
                findings.add(promise, "expectation not met", format!("{expect:?}: {detail}"));
            }
        }
        if self.report.figures.refused > 100 && self.report.refusals.is_empty() {
            findings.add(Promise::Counted, "no lookup tells of the refusals", String::new());
        }
        if self.report.load.longest_header >= MAX_HEADER {
            findings.add(Promise::Scenario, "header too long", self.report.load.longest_header.to_string());
        }
    }

    pub(super) fn stream(&self, name: &str) -> (usize, &StreamReport) {
        self.report
            .by_stream
            .iter()
            .enumerate()
            .find(|(_, stream)| stream.name == name)
            .expect("a stream of the scenario")
    }

    fn failure(&self, expect: Expect) -> Option<String> {
        let unless = |holds: bool, detail: String| (!holds).then_some(detail);
        let report = self.report;
        match expect {
            Expect::Gap(reasons) => {
                unless(reasons.iter().any(|&reason| report.gaps.contains_key(reason)), format!("{:?}", report.gaps))
            }
            Expect::LaterRevisions => unless(report.later_revisions > 0, "there is none".into()),
            Expect::Refusals => unless(!report.refusals.is_empty(), "no lookup says so".into()),
            Expect::Spared(name) => {
                unless(self.stream(name).1.figures.refused == 0, self.stream(name).1.figures.to_string())
            }
            Expect::ErrorsFavoured => self.errors_refused_beside_slow(),
            Expect::CompleteWithin(name, limit_ms) => {
                let number = self.stream(name).0;
                let sightings = self.audited.outcomes.iter().filter(|outcome| outcome.key.stream() == number);
                let sightings = sightings.map(|outcome| self.audit.watched.sighting(outcome.key));
                let slowest = sightings.map(|sighting| sighting.complete_ms.saturating_sub(sighting.fired_ms)).max();
                unless(
                    slowest.is_some_and(|ms| ms <= DEADLINE_MS.min(report.setting.export_wait_ms + limit_ms)),
                    format!("it took {slowest:?} ms"),
                )
            }
            Expect::WaitAtMostDoubled(base, other) => {
                let [base, other] = [base, other].map(|name| self.stream(name).1.figures.stored_p99_ms);
                let holds =
                    base.zip(other).is_some_and(|(base, other)| other <= doubled(base, report.setting.export_wait_ms));
                unless(holds, format!("{other:?} ms against {base:?} ms"))
            }
            Expect::KeepsUp(name) => {
                let StreamReport { from_s, until_s, .. } = *self.stream(name).1;
                // A second's requests are stored once the wait for a first export has passed.
                let lag = report.setting.export_wait_ms.div_ceil(1000) as usize;
                let stored: Vec<u64> = report.by_second.iter().skip(lag).map(|second| second.work.stored).collect();
                let (steady, own) = steady_and_overloaded(&stored, from_s.ceil() as usize..until_s as usize, lag);
                let at_end = rate_at_end(&stored, until_s as usize, lag);
                // The rates are the coordinators' own, so they may not add up to more than the store has.
                let counted: u64 = report.by_second.iter().map(|second| second.work.stored).sum();
                let stored = report.figures.stored;
                let holds = own > 0.0 && own >= 0.95 * steady && (counted <= stored || !self.audited.is_whole);
                let ramp = report.by_second.iter().skip(self.stream("step 1").1.from_s.ceil() as usize);
                let is_measured = begins_unsaturated(ramp.map(|second| (second.flagged, second.work.backlog)));
                unless(holds, format!("{own:.0} stored/s against {steady:.0}; {counted} counted, and {stored} stored"))
                    .or(unless(at_end >= 0.9 * steady, format!("{at_end:.0} stored/s at its end, against {steady:.0}")))
                    .or(unless(is_measured, "the ramp began above the capacity, so it shows no steady rate".into()))
            }
            Expect::NoMoreTraffic(base, other) => {
                // Status reports are seconds apart, so a short window may hold one more of them.
                let [base, other] = [base, other].map(|name| self.stream(name).1.cost.network_bytes_per_s);
                unless(base > 0.0 && other <= 1.5 * base, format!("{other} B/s against {base}"))
            }
            Expect::BytesPerTrace(name, limit) => {
                let stream = self.stream(name).1;
                let bytes = stream.cost.network_bytes_per_s / stream.planned_per_s;
                unless(bytes > 0.0 && bytes <= limit as f64, format!("{bytes:.0} B"))
            }
            Expect::MemoryBelow(role, limit) => {
                let shared = if role == Role::Agent { report.setting.pool_size + USUAL_RING_BYTES } else { 0 };
                let largest = report.by_role[role.name()].largest_process_bytes;
                unless(largest <= limit + shared, format!("{} MiB", largest >> 20))
            }
            Expect::MemoryGrowthBelow(role, name, limit) => {
                let StreamReport { from_s, until_s, .. } = *self.stream(name).1;
                let before = self
                    .timeline
                    .between(from_s, until_s)
                    .iter()
                    .map(|usage| usage.largest_process[role as usize])
                    .max();
                let (before, peak) = (before.unwrap_or_default(), report.by_role[role.name()].largest_process_bytes);
                unless(peak <= before + limit, format!("{} MiB, then {}", before >> 20, peak >> 20))
            }
            Expect::FlatMemory => (0..LAB).find_map(|role| {
                let third = report.setting.seconds / 3.0;
                let peak = |from: f64| self.timeline.between(from, from + third).iter().map(|u| u.memory[role]).max();
                let (middle, last) = (peak(third).unwrap_or_default(), peak(2.0 * third).unwrap_or_default());
                unless(
                    last <= middle + middle / 10,
                    format!("{}: {} MiB, then {}", ROLES[role], middle >> 20, last >> 20),
                )
            }),
            Expect::SharesAgain(Role::Store) => {
                let leaders = &self.audit.watched.tier.leaders;
                let led = |node: &String| leaders.iter().filter(|&leader| leader == node).count();
                let nodes = BTreeSet::from_iter(leaders);
                let least = nodes.iter().map(|node| led(node)).min().filter(|_| nodes.len() == report.setting.stores);
                let holds = least.is_some_and(|least| 2 * least * report.setting.stores >= leaders.len());
                unless(holds, format!("shards led: {:?}", Vec::from_iter(nodes.into_iter().map(led))))
            }
            Expect::SharesAgain(_) => {
                let lately = |seconds: &Vec<OwnWork>| seconds.iter().rev().take(3).map(|own| own.work.stored).sum();
                let stored: Vec<u64> = report.by_coordinator.iter().map(lately).collect();
                let holds = stored[0] > 0 && 2 * stored[0] * stored.len() as u64 >= stored.iter().sum();
                unless(holds, format!("stored in the last 3 s: {stored:?}"))
            }
            Expect::PoolsEvict => unless(report.pools.evicting > 0, "none does".into()),
            Expect::StoresShareOf(base, other, least) => {
                let [base, other] = [base, other].map(|name| self.stream(name).1.stored_per_s);
                unless(base > 0.0 && other >= least * base, format!("{other:.0} stored/s against {base:.0}"))
            }
            Expect::ExtraCpuAtMost(base, other, most) => {
                let [base, other] = [base, other].map(|name| self.stream(name).1);
                let extra_s =
                    (other.cost.collection_cores - base.cost.collection_cores) * (other.until_s - other.from_s);
                unless(extra_s <= most, format!("{extra_s:.1} CPU seconds"))
            }
            Expect::LatestReadsAnswered => {
                let Reads { latest_answered, latest_failed, .. } = &self.audit.watched.reads;
                let detail = format!(
                    "{} failed and {latest_answered} did not: {:?}",
                    latest_failed.len(),
                    latest_failed.first()
                );
                unless(latest_failed.is_empty() && *latest_answered > 0, detail)
            }
            Expect::ShownWithin(most_ms) => {
                let p99_ms = report.shown_p99_ms;
                unless(p99_ms.is_some_and(|ms| ms <= most_ms), format!("the p99 is {p99_ms:?} ms"))
            }
            Expect::DraftsAcknowledgeNothing => {
                self.audit.watched.shown.iter().find(|shown| shown.is_misleading()).map(|shown| format!("{shown:?}"))
            }
            Expect::NoBystanderDoubted => {
                let doubted = self.audited.doubted_bystanders;
                unless(doubted == 0, format!("{doubted} end with a doubt"))
            }
            Expect::LoadOnTime => {
                unless(report.load.lag_max_ms <= 2000, format!("{} ms behind", report.load.lag_max_ms))
            }
            // The store is asked about those, in `check_corrections`.
            Expect::WatchedDoubtedWithin(_) => None,
            Expect::CompleteShare(..)
            | Expect::CompleteOrRemoteShare(..)
            | Expect::RemoteShare(_)
            | Expect::WholeShare(_)
            | Expect::ErrorsInTime(_)
            | Expect::StoredInTime(..) => self.share_failure(expect),
            Expect::Expired => {
                let left = self.audited.outcomes.iter().filter(|outcome| outcome.fate != Fate::Expired).count();
                unless(left == 0, format!("{left} traces have not"))
            }
        }
    }

    fn errors_refused_beside_slow(&self) -> Option<String> {
        // For each second: errors refused, slow requests stored, and slow requests.
        let mut seconds: BTreeMap<u32, [u64; 3]> = BTreeMap::new();
        for outcome in &self.audited.outcomes {
            let counts = seconds.entry(self.audit.watched.sighting(outcome.key).fired_ms / 1000).or_default();
            counts[0] += u64::from(outcome.class == Class::Error && outcome.fate == Fate::Refused);
            counts[1] += u64::from(outcome.class == Class::Slow && outcome.fate == Fate::Stored);
            counts[2] += u64::from(outcome.class == Class::Slow);
        }
        // Shedding that begins or ends within a second mixes the two, so one such second alone proves nothing.
        let mixed: Vec<_> =
            seconds.iter().filter(|(_, [errors, stored, slow])| *errors > 0 && 20 * stored > *slow).collect();
        let (second, [errors, stored, slow]) = mixed.windows(2).find(|pair| pair[0].0 + 1 == *pair[1].0)?[1];
        Some(format!("second {second} refused {errors} errors, and stored {stored} of {slow} slow requests"))
    }
}

/// Only what passes the wait for a first export is doubled, or the limit would be beyond the 10 s.
pub(super) fn doubled(wait_ms: u32, export_wait_ms: u32) -> u32 {
    wait_ms + wait_ms.saturating_sub(export_wait_ms) + POLLING_ERROR_MS
}

/// Such an expectation holds only on a machine that keeps up with the load, and at the scenario's own length.
fn is_about_speed(expect: &Expect) -> bool {
    use Expect::*;
    matches!(
        expect,
        CompleteWithin(..)
            | WaitAtMostDoubled(..)
            | KeepsUp(_)
            | Spared(_)
            | BytesPerTrace(..)
            | MemoryGrowthBelow(..)
            | FlatMemory
            | SharesAgain(_)
            | PoolsEvict
            | CompleteShare(..)
            | CompleteOrRemoteShare(..)
            | RemoteShare(_)
            | WholeShare(_)
            | ErrorsInTime(_)
            | StoredInTime(..)
            | StoresShareOf(..)
            | ExtraCpuAtMost(..)
            | LatestReadsAnswered
            | ShownWithin(_)
            | LoadOnTime
    )
}

/// The best rate that was held for five seconds of the ramp, and the mean rate of the overload. Both leave out the calm,
/// which stores traces whose admission was paid for earlier, and so the overload's last `lag` seconds.
fn steady_and_overloaded(stored: &[u64], overload: std::ops::Range<usize>, lag: usize) -> (f64, f64) {
    let ramp = stored.get(..overload.start).unwrap_or(stored);
    let during = stored.get(overload.start..overload.end.saturating_sub(lag)).unwrap_or_default();
    (ramp.windows(5).map(mean).fold(0.0, f64::max), mean(during))
}

/// The lower of the rates in the overload's last `lag` seconds and in the five before those. Its mean would hide a late collapse.
fn rate_at_end(stored: &[u64], end: usize, lag: usize) -> f64 {
    let (before, last) = stored[..end.min(stored.len())].split_at(end.min(stored.len()).saturating_sub(lag.max(5)));
    mean(last).min(mean(&before[before.len().saturating_sub(5)..]))
}

fn mean(seconds: &[u64]) -> f64 {
    seconds.iter().sum::<u64>() as f64 / seconds.len().max(1) as f64
}

/// Whether no queue stood in the ramp's first five seconds, each given as its flagged requests and its backlog. A tier that
/// is overloaded from the start would be compared only with itself.
fn begins_unsaturated(ramp: impl Iterator<Item = (u64, u64)>) -> bool {
    ramp.take(5).all(|(flagged, backlog)| 4 * backlog <= flagged)
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_ramp_that_has_a_queue_from_the_start_measures_no_steady_rate() {
        let with = |backlogs: [u64; 6]| super::begins_unsaturated(backlogs.into_iter().map(|backlog| (1_000, backlog)));
        assert!(with([0, 30, 0, 0, 0, 900]) && !with([0, 200, 500, 900, 900, 900]));
    }

    #[test]
    fn the_steady_rate_is_not_that_of_a_queue_which_drains_in_the_calm() {
        let stored = [[50; 5], [100; 5], [90; 5], [150; 5]].concat();
        assert_eq!(super::steady_and_overloaded(&stored, 10..17, 2), (100.0, 90.0));
    }

    #[test]
    fn a_collapse_at_the_end_of_an_overload_shows() {
        for end in [[[10; 5], [100; 5]], [[100; 5], [10; 5]]] {
            assert_eq!(super::rate_at_end(&[&[100; 50][..], &end.concat(), &[150; 5]].concat(), 60, 5), 10.0);
        }
    }

    #[test]
    fn the_wait_for_a_first_export_is_not_doubled() {
        assert_eq!([super::doubled(600, 0), super::doubled(6000, 5400)], [1240, 6640]);
    }
}
