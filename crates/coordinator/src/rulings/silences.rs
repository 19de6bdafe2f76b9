//! Lifting the doubt of a silent bystander, once it has answered the round that it missed.
//!
//! A doubt is lifted from a trace only if the host holds nothing of it that may be unstored, and has lost nothing since
//! the request began. A loss that counts against every trace of the batch takes the doubt's place, in the same decree.

use std::collections::BTreeMap;
use std::sync::Arc;

use backtrail_model::ruling::{Change, HostSum};
use backtrail_model::{Doubt, HostId, TraceId};
use backtrail_proof::{Answer, Since};
use foldhash::HashSet;

use super::decrees::{Draft, Subject};
use super::{Batch, Loss, Lost, Unsettled};
use crate::fleet::{Fleet, Host};

/// At 32 bytes each, 64 MB. Older ones are judged again one by one.
const MOST_TRACES: usize = 2_000_000;

/// A seal whose silent bystanders have yet to answer its batch, and were never asked for its trace.
#[derive(Debug)]
pub(crate) struct Silent {
    pub trace: TraceId,
    pub batch: u64,
    pub hosts: Box<[HostId]>,
    /// The losses that count against it.
    pub since: Since,
}

/// The seals of one batch that have the same silent hosts. None can join it once one of those has answered.
#[derive(Debug)]
struct Cohort {
    unheard: Vec<HostId>,
    traces: Vec<(TraceId, Since)>,
}

#[derive(Debug, Default)]
struct Awaited {
    cohorts: usize,
    /// The traces that it has been asked for while a cohort waited for it.
    asked: HashSet<TraceId>,
}

#[derive(Debug)]
struct Heard {
    host: HostId,
    batch: Batch,
    answer: Answer,
    held: HashSet<TraceId>,
}

#[derive(Debug, Default)]
pub(super) struct Silences {
    cohorts: BTreeMap<(u64, HostSum), Cohort>,
    traces: usize,
    awaited: BTreeMap<HostId, Awaited>,
    /// An answer waits here until the messages that came with it have been read.
    heard: Vec<Heard>,
    /// The traces of which some host that is not awaited holds more.
    held: HashSet<TraceId>,
}

fn of_batch(batch: u64) -> std::ops::RangeInclusive<(u64, HostSum)> {
    (batch, HostSum(0))..=(batch, HostSum(u64::MAX))
}

impl Silences {
    pub(super) fn note_sent(&mut self, Silent { trace, batch, hosts, since }: Silent) {
        let cohort = self.cohorts.entry((batch, HostSum::of(hosts.iter().copied()))).or_insert_with(|| {
            hosts.iter().for_each(|&host| self.awaited.entry(host).or_default().cohorts += 1);
            Cohort { unheard: hosts.into(), traces: Vec::new() }
        });
        cohort.traces.push((trace, since));
        self.traces += 1;
    }

    pub(super) fn awaits(&self, host: HostId, batch: u64) -> bool {
        self.awaited.contains_key(&host)
            && self.cohorts.range(of_batch(batch)).any(|(_, it)| it.unheard.contains(&host))
    }

    pub(super) fn note_answer(&mut self, host: HostId, batch: Batch, answer: Answer, held: Vec<TraceId>) {
        self.heard.push(Heard { host, batch, answer, held: held.into_iter().collect() });
    }

    pub(super) fn note_ask(&mut self, host: HostId, trace: TraceId) {
        self.awaited.get_mut(&host).into_iter().for_each(|awaited| _ = awaited.asked.insert(trace));
    }

    pub(super) fn note_held(&mut self, traces: &[TraceId]) {
        self.held.extend(traces.iter().take(MOST_TRACES.saturating_sub(self.held.len())));
    }

    /// The rulings that the answers so far allow. Every other trace that waited for those, or waits in vain, is unsettled.
    pub(super) fn settle(
        &mut self,
        fleet: &Fleet,
        first_batch: u64,
        doubt: &impl Fn(Loss) -> Change,
        unsettled: &mut Vec<Unsettled>,
    ) -> Vec<Draft> {
        let mut drafts = Vec::new();
        for heard in std::mem::take(&mut self.heard) {
            let (Some(host), Some(awaited)) = (fleet.get(heard.host), self.awaited.get_mut(&heard.host)) else {
                continue;
            };
            for (&(_, silent), cohort) in self.cohorts.range_mut(of_batch(heard.batch.number)) {
                if cohort.unheard.extract_if(.., |id| *id == heard.host).count() == 0 {
                    continue;
                }
                awaited.cohorts -= 1;
                let is_open = |(trace, since): &&_| {
                    awaited.asked.contains(trace) || self.held.contains(trace) || !heard.settles(host, *trace, *since)
                };
                let except: Arc<[TraceId]> = cohort.traces.iter().filter(is_open).map(|&(trace, _)| trace).collect();
                unsettled.push(([heard.host].into(), except.to_vec()));
                if except.len() < cohort.traces.len() {
                    drafts.extend(heard.losses(host).map(doubt).chain([Change::Lift(host.id)]).map(|change| {
                        let subject = Subject { sealer: heard.batch.sealer, silent: Some(silent), change }.into();
                        Draft { subject, batch: heard.batch, except: except.clone() }
                    }));
                }
            }
        }
        self.give_up(fleet, first_batch, unsettled);
        drafts
    }

    /// Drops the cohorts that are settled, and stops waiting for answers that will not come.
    fn give_up(&mut self, fleet: &Fleet, first_batch: u64, unsettled: &mut Vec<Unsettled>) {
        let has_left = |id: &HostId| fleet.get(*id).is_none_or(|host| host.departure.is_some());
        let left: Vec<HostId> = self.awaited.keys().copied().filter(has_left).collect();
        self.cohorts.retain(|&(batch, _), cohort| {
            let is_too_old = batch < first_batch || self.traces > MOST_TRACES;
            if is_too_old || !left.is_empty() {
                let hosts: Box<[HostId]> =
                    cohort.unheard.extract_if(.., |id| is_too_old || left.contains(id)).collect();
                hosts.iter().for_each(|id| self.awaited.entry(*id).or_default().cohorts -= 1);
                let traces = cohort.traces.iter().map(|&(trace, _)| trace);
                unsettled.extend((!hosts.is_empty()).then(|| (hosts, traces.collect())));
            }
            self.traces -= if cohort.unheard.is_empty() { cohort.traces.len() } else { 0 };
            !cohort.unheard.is_empty()
        });
        self.awaited.retain(|_, awaited| awaited.cohorts > 0);
        if self.awaited.is_empty() {
            self.held = HashSet::default();
        }
    }
}

impl Heard {
    /// Those that count against every trace of the batch.
    fn losses(&self, host: &Host) -> impl Iterator<Item = Loss> {
        let (asked_at, answer) = (self.batch.asked_at, &self.answer);
        answer.losses(Since::at(asked_at)).map(move |cause| {
            let lost = match cause {
                Doubt::Crashed => Lost::Pool,
                Doubt::Evicted if answer.dropped_at >= Some(asked_at) => Lost::Dropped,
                Doubt::Evicted => Lost::Forgotten,
                _ => Lost::Host,
            };
            Loss { host: host.info.name.clone(), lost, at: answer.pool_lost_at.unwrap_or(asked_at) }
        })
    }

    /// Whether the answer leaves the trace no doubt but [`Self::losses`].
    fn settles(&self, host: &Host, trace: TraceId, since: Since) -> bool {
        !self.held.contains(&trace)
            && !host.info.uncounted
            && self.answer.doubts(since, since.lost).eq(self.answer.losses(Since::at(self.batch.asked_at)))
    }
}
