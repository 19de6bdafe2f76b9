//! Lifting the doubt of a silent host, once it has answered the round that it missed.
//!
//! A doubt is lifted from a trace only if the host has claimed nothing of it since the seal was made, and has lost nothing since
//! the request began. A loss that counts against every trace of the cohort takes the doubt's place, in the same decree.
//!
//! A seal is made on a snapshot, so the host may answer before the seal is noted here. An answer therefore waits until every
//! seal from an earlier snapshot has been noted. No seal can join a cohort after one of its hosts has been ruled on.

use std::collections::BTreeMap;
use std::sync::Arc;

use backtrail_model::ruling::{Change, HostSum};
use backtrail_model::{Doubt, HostId, TraceId};
use backtrail_proof::{Answer, Since};
use foldhash::{HashMap, HashSet};

use super::decrees::{Draft, Subject};
use super::{Batch, Loss, Lost, Unsettled};
use crate::fleet::{Fleet, Host};
use crate::time::Instant;

/// At 40 bytes each, 80 MB. Older ones are judged again one by one.
const MOST_TRACES: usize = 2_000_000;

/// A seal whose silent hosts had yet to answer its batch.
#[derive(Debug)]
pub(crate) struct Silent {
    pub batch: u64,
    /// Sorted, and at most 64.
    pub hosts: Box<[HostId]>,
    pub member: Member,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Member {
    pub trace: TraceId,
    /// The losses that count against it.
    pub since: Since,
    /// A bit for each of the silent hosts that was asked for the trace. Such a host's "no" leaves out the pieces that it has
    /// sent since the seal, so only its alerts can clear it.
    pub asked: u64,
}

/// A host's answer to a round that seals may have left without.
#[derive(Debug)]
pub(crate) struct Heard {
    pub host: HostId,
    pub batch: Batch,
    pub answer: Answer,
    /// It has alerted for every record that has come since the batch's traces were named, even one that it has sent.
    pub has_alerted_all: bool,
    pub at: Instant,
}

/// The seals of one batch that have the same silent hosts.
#[derive(Debug)]
struct Cohort {
    /// Each with its bit in [`Member::asked`].
    unheard: Vec<(HostId, u64)>,
    /// When the first was made.
    made_at: Instant,
    members: Vec<Member>,
}

#[derive(Debug, Default)]
struct Awaited {
    cohorts: usize,
    /// When it last claimed each trace in a late answer, or was asked for it while a cohort waited.
    claims: HashMap<TraceId, Instant>,
}

#[derive(Debug, Default)]
pub(super) struct Silences {
    cohorts: BTreeMap<(u64, HostSum), Cohort>,
    traces: usize,
    awaited: BTreeMap<HostId, Awaited>,
    heard: Vec<Heard>,
    /// The traces of which some host that is not awaited holds more, and when one last said so. If the table is full, any may be.
    held: HashSet<TraceId>,
    held_at: Instant,
}

fn of_batch(batch: u64) -> std::ops::RangeInclusive<(u64, HostSum)> {
    (batch, HostSum(0))..=(batch, HostSum(u64::MAX))
}

impl Silences {
    /// Returns the trace with those of its hosts that its cohort has given up on already.
    pub(super) fn note_sent(&mut self, Silent { batch, hosts, member }: Silent, made_at: Instant) -> Option<Unsettled> {
        let cohort = self.cohorts.entry((batch, HostSum::of(hosts.iter().copied()))).or_insert_with(|| {
            hosts.iter().for_each(|&host| self.awaited.entry(host).or_default().cohorts += 1);
            let unheard = hosts.iter().enumerate().map(|(place, &host)| (host, 1 << place)).collect();
            Cohort { unheard, made_at, members: Vec::new() }
        });
        cohort.made_at = cohort.made_at.min(made_at);
        cohort.members.push(member);
        self.traces += 1;
        let is_given_up = |host: &HostId| cohort.unheard.iter().all(|(id, _)| id != host);
        (cohort.unheard.len() < hosts.len())
            .then(|| (hosts.into_iter().filter(is_given_up).collect(), vec![member.trace]))
    }

    pub(super) fn awaits(&self, host: HostId, batch: u64) -> bool {
        self.awaited.contains_key(&host)
            && self.cohorts.range(of_batch(batch)).any(|(_, it)| it.unheard.iter().any(|&(id, _)| id == host))
    }

    pub(super) fn note_answer(&mut self, heard: Heard, held: impl Iterator<Item = TraceId>) {
        held.for_each(|trace| _ = self.awaited.entry(heard.host).or_default().claims.insert(trace, heard.at));
        self.heard.push(heard);
    }

    pub(super) fn note_ask(&mut self, host: HostId, trace: TraceId, now: Instant) {
        self.awaited.get_mut(&host).into_iter().for_each(|awaited| _ = awaited.claims.insert(trace, now));
    }

    pub(super) fn note_held(&mut self, traces: &[TraceId], now: Instant) {
        self.held.extend(traces.iter().take(MOST_TRACES.saturating_sub(self.held.len())));
        self.held_at = if traces.is_empty() { self.held_at } else { now };
    }

    /// The rulings that the answers from before `noted_until` allow. Every other trace that waited for those, or waits in vain,
    /// is unsettled.
    pub(super) fn settle(
        &mut self,
        fleet: &Fleet,
        (first_batch, noted_until): (u64, Instant),
        doubt: &impl Fn(Loss) -> Change,
        unsettled: &mut Vec<Unsettled>,
    ) -> Vec<Draft> {
        let mut drafts = Vec::new();
        for heard in self.heard.extract_if(.., |heard| heard.at < noted_until) {
            let (Some(host), Some(awaited)) = (fleet.get(heard.host), self.awaited.get_mut(&heard.host)) else {
                continue;
            };
            for (&(_, silent), cohort) in self.cohorts.range_mut(of_batch(heard.batch.number)) {
                let Some((_, bit)) = cohort.unheard.extract_if(.., |(id, _)| *id == heard.host).last() else {
                    continue;
                };
                awaited.cohorts -= 1;
                let since = cohort.latest_since();
                let is_open = |member: &&Member| {
                    awaited.claims.get(&member.trace).is_some_and(|&at| at >= cohort.made_at)
                        || (self.held.contains(&member.trace) || self.held.len() >= MOST_TRACES)
                        || (member.asked & bit != 0 && !heard.has_alerted_all)
                        || host.info.uncounted
                        || heard.answer.doubts(member.since, member.since.lost).ne(heard.answer.losses(since))
                };
                let except: Arc<[TraceId]> = cohort.members.iter().filter(is_open).map(|it| it.trace).collect();
                unsettled.push(([heard.host].into(), except.to_vec()));
                if except.len() < cohort.members.len() {
                    drafts.extend(heard.losses(host, since).map(doubt).chain([Change::Lift(host.id)]).map(|change| {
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
                let given_up = cohort.unheard.extract_if(.., |(id, _)| is_too_old || left.contains(id));
                let hosts: Box<[HostId]> = given_up.map(|(id, _)| id).collect();
                hosts.iter().for_each(|id| self.awaited.entry(*id).or_default().cohorts -= 1);
                let traces = cohort.members.iter().map(|member| member.trace);
                unsettled.extend((!hosts.is_empty()).then(|| (hosts, traces.collect())));
            }
            self.traces -= if cohort.unheard.is_empty() { cohort.members.len() } else { 0 };
            !cohort.unheard.is_empty()
        });
    }

    /// Drops the answers and claims from before `noted_until` that concern no seal.
    pub(super) fn forget(&mut self, noted_until: Instant) {
        let mut heard = std::mem::take(&mut self.heard);
        heard.retain(|heard| heard.at >= noted_until || self.awaits(heard.host, heard.batch.number));
        self.heard = heard;
        let claimants = self.awaited.iter().filter(|(_, awaited)| !awaited.claims.is_empty());
        let mut needed_from: HashMap<HostId, Instant> = claimants.map(|(&id, _)| (id, noted_until)).collect();
        let has_claims = !needed_from.is_empty();
        for cohort in self.cohorts.values().take_while(|_| has_claims) {
            for (id, _) in &cohort.unheard {
                needed_from.entry(*id).and_modify(|from| *from = cohort.made_at.min(*from));
            }
        }
        self.awaited.retain(|id, awaited| {
            needed_from.get(id).into_iter().for_each(|from| awaited.claims.retain(|_, at| *at >= *from));
            awaited.cohorts > 0 || !awaited.claims.is_empty()
        });
        let is_newer = |made_at: Instant| made_at > self.held_at;
        if !self.held.is_empty() && is_newer(noted_until) && self.cohorts.values().all(|it| is_newer(it.made_at)) {
            self.held = HashSet::default();
        }
    }
}

impl Cohort {
    /// The losses from these moments on count against every member.
    fn latest_since(&self) -> Since {
        let later =
            |one: Since, other: Since| Since { lost: one.lost.max(other.lost), forgot: one.forgot.max(other.forgot) };
        self.members.iter().map(|member| member.since).fold(Since::EVER, later)
    }
}

impl Heard {
    fn losses(&self, host: &Host, since: Since) -> impl Iterator<Item = Loss> {
        let answer = &self.answer;
        answer.losses(since).map(move |cause| {
            let lost = match cause {
                Doubt::Crashed => Lost::Pool,
                Doubt::Evicted if answer.dropped_at >= Some(since.lost) => Lost::Dropped,
                Doubt::Evicted => Lost::Forgotten,
                _ => Lost::Host,
            };
            Loss { host: host.info.name.clone(), lost, at: answer.pool_lost_at.unwrap_or(self.batch.asked_at) }
        })
    }
}
