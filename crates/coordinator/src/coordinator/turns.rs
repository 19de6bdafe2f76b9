//! The parts' turns. A part takes its turn here, or is lent to another thread as a [`Job`].
//!
//! A job has a snapshot of the fleet, and all of its part's input up to that snapshot. So a part has read a host's earlier
//! pieces and hits before it can see that host's answer counted. No part waits for another, and the fleet waits for none.

use std::sync::Arc;

use super::Coordinator;
use super::effects::Assumed;
use crate::admission::{HOLDS_COSTLY_FROM, Reservation, last_that_fits};
use crate::ids::{LinkId, part_of_ticket};
use crate::part::{Errand, Giant, Input, Part, Quota, USUAL_BYTES};
use crate::stats::Stats;
use crate::time::{DELIVERY, Micros, SILENCE, next_beat};
use crate::trace::Common;

/// No more parts than this are expected to have a giant at once, so further parts do not make each one's share smaller.
const GIANTS_AT_ONCE: usize = 4;

/// With so many traces, frames and turns are as few as in an overload. Their wait for a first export hides a slower walk
/// from all but the readers of drafts. See journal/fifty-thousand-on-one-machine.md.
const FEWER_FRAMES_FROM: u64 = 10_000;

/// Slow traces begin oldest first, unless the queue holds this many seconds of them.
const LONGEST_IN_ORDER_S: f64 = 3.0;

/// Inherited traces begin early at the rate that is being pulled, or at the least rate. So that rate grows until a queue shows.
/// A large fleet's roll calls would fill the link before then, so its traces begin at this share of that rate.
const SPARE_SHARE: f64 = 0.25;
const LEAST_SPARE_PER_S: f64 = 20.0;

/// What the coordinator keeps of a part, whether or not it is lent.
#[derive(Debug)]
pub(super) struct Berth {
    pub part: Option<Box<Part>>,
    pub input: Input,
    /// As they were after its last turn.
    pub stats: Stats,
    /// Its seals that the store has yet to answer.
    pub committing: u64,
    /// Those of its wide requests, after its last turn.
    reservations: Vec<Reservation>,
    /// Links that have closed, and whose last messages may be in `input`.
    closed: Vec<LinkId>,
}

impl Berth {
    pub(super) fn new(number: usize) -> Self {
        let (input, stats, closed, reservations) = Default::default();
        Self { part: Some(Box::new(Part::new(number))), input, stats, committing: 0, reservations, closed }
    }

    pub(super) fn is_at_rest(&self) -> bool {
        self.input.is_empty() && self.part.as_ref().is_some_and(|part| !part.has_work_left())
    }
}

#[derive(Debug)]
enum Work {
    Turn(Box<Part>, Quota),
    Verdict(Box<Giant>),
}

/// One turn of a part, or the verdict on one of its giants. Any thread may run it.
#[derive(Debug)]
pub struct Job {
    number: usize,
    work: Work,
    snapshot: Arc<Common>,
}

/// A job that has been run. Its part or giant goes no further until this is given to [`Coordinator::handle_done`].
#[derive(Debug)]
pub struct Done {
    number: usize,
    work: Work,
    assumed: Assumed,
    verdicts: Vec<Job>,
}

impl Job {
    /// Under [`Settings::parts`](crate::Settings::parts).
    pub fn part(&self) -> usize {
        self.number
    }

    /// Whether it may take seconds, and so needs a thread that no turn waits for.
    pub fn is_long(&self) -> bool {
        matches!(self.work, Work::Verdict(_))
    }

    /// It drops the snapshot, since the fleet must copy whatever it changes for as long as that lives.
    pub fn run(self) -> Done {
        let (Self { number, mut work, snapshot }, mut verdicts) = (self, Vec::new());
        match &mut work {
            Work::Turn(part, quota) => {
                part.take_turn(&snapshot, *quota, true);
                verdicts
                    .extend(part.leaving.drain(..).map(|giant| Self::verdict(number, giant, Arc::clone(&snapshot))));
            }
            Work::Verdict(giant) => giant.judge(&snapshot),
        }
        Done { number, work, assumed: Assumed::of(&snapshot), verdicts }
    }

    fn verdict(number: usize, giant: Giant, snapshot: Arc<Common>) -> Self {
        Self { number, work: Work::Verdict(Box::new(giant)), snapshot }
    }
}

impl Coordinator {
    /// Turns are jobs only with [`Settings::lends_parts`](crate::Settings::lends_parts).
    pub fn poll_jobs(&mut self) -> std::vec::Drain<'_, Job> {
        self.jobs.drain(..)
    }

    pub fn handle_done(&mut self, Done { number, work, assumed, verdicts }: Done) {
        verdicts.into_iter().for_each(|job| self.lend(job));
        self.lent_at
            .iter()
            .position(|&at| at == assumed.now)
            .map(|place| self.lent_at.swap_remove(place))
            .expect("it was lent");
        match work {
            Work::Turn(part, _) => self.end_turn(number, part, assumed),
            Work::Verdict(mut giant) => {
                self.apply_output(number, &mut giant.output, assumed);
                self.parts[number].input.giants.push(*giant);
            }
        }
    }

    fn lend(&mut self, job: Job) {
        self.lent_at.push(job.snapshot.now);
        self.jobs.push(job);
    }

    /// It knows only of the parts that are here.
    pub(super) fn is_judging_a_giant(&self) -> bool {
        self.parts.iter().flat_map(|berth| &berth.part).any(|part| part.away().next().is_some())
    }

    fn end_turn(&mut self, number: usize, part: Box<Part>, assumed: Assumed) {
        self.take_back(number, part, assumed);
        let closed = std::mem::take(&mut self.parts[number].closed);
        if !closed.is_empty() {
            self.take_turn(number, false);
            closed.into_iter().for_each(|link| self.forget_if_read(link));
        }
    }

    /// A link's last messages still count, so it is forgotten only once every part has read them.
    pub(super) fn end_link(&mut self, link: LinkId) {
        for number in 0..self.parts.len() {
            match &mut self.parts[number] {
                Berth { input, .. } if !input.has_messages() => {}
                Berth { part: None, closed, .. } => closed.push(link),
                Berth { part: Some(_), .. } => self.take_turn(number, false),
            }
        }
        self.forget_if_read(link);
    }

    fn forget_if_read(&mut self, link: LinkId) {
        if self.parts.iter().all(|berth| !berth.closed.contains(&link)) {
            self.links.forget(link, &mut self.common.fleet, self.common.now);
        }
    }

    /// Gives a turn to each part that is here, and flushes the links. A part with no trace has too little to do to be worth a snapshot.
    pub(super) fn take_turns(&mut self, may_lend: bool) {
        let now = self.common.now;
        let is_due = now >= std::mem::replace(&mut self.lend_at, next_beat(now, self.links.turn_interval()));
        let mut snapshot = None;
        for number in 0..self.parts.len() {
            if !may_lend || self.parts[number].stats.traces == 0 {
                self.take_turn(number, true);
            }
        }
        // Each frame changes its host, which would have to be copied if the snapshot came first.
        let saves_frames =
            self.is_hurried() || (self.stats.traces >= FEWER_FRAMES_FROM && now - self.drafts_read_at > DELIVERY);
        self.links.flush(&mut self.common.fleet, saves_frames, now);
        for number in 0..self.parts.len() {
            if may_lend
                && is_due
                && self.parts[number].stats.traces > 0
                && let Some(part) = self.take_out(number)
            {
                let snapshot = Arc::clone(snapshot.get_or_insert_with(|| Arc::new(self.common.clone())));
                self.lend(Job { number, work: Work::Turn(part, self.quota(number)), snapshot });
            }
        }
    }

    fn take_turn(&mut self, number: usize, decides: bool) {
        if let Some(mut part) = self.take_out(number) {
            part.take_turn(&self.common, self.quota(number), decides);
            for giant in part.leaving.drain(..) {
                self.lend(Job::verdict(number, giant, Arc::new(self.common.clone())));
            }
            self.take_back(number, part, Assumed::of(&self.common));
        }
    }

    fn quota(&self, number: usize) -> Quota {
        let (parts, settings) = (self.parts.len(), &self.common.settings);
        let overdue = self.capacity.overdue(self.clock.running(self.common.now));
        let limit_bytes = (settings.memory / 2).min(self.pulls.window() * USUAL_BYTES);
        let is_large = self.common.fleet.len() >= HOLDS_COSTLY_FROM;
        let spare_per_s = self.pulls.per_s() * if is_large { SPARE_SHARE } else { 1.0 };
        let reservations = self.parts.iter().flat_map(|berth| &berth.reservations).copied().collect();
        Quota {
            last_wide: last_that_fits(reservations, settings.memory),
            bulk_bytes: (limit_bytes / 2 / parts.min(GIANTS_AT_ONCE) as u64).clamp(1, settings.memory / 8),
            most_walking: self.pulls.window().div_ceil(parts as u64),
            committing: self.parts[number].committing,
            yields_to_seals: self.commits.waiting() > 0 && self.capacity.may_be_flooded(),
            shares: self.capacity.sure_shares(),
            flooded_rank: self.capacity.flooded_rank(),
            overdue: (self.clock.real(overdue.start), self.clock.real(overdue.end)),
            longest_in_time: DELIVERY - self.pulls.walk_time() - self.commits.median() - SILENCE,
            spare_interval: (!self.pulls.is_queue_here() && self.commits.waiting() == 0)
                .then(|| Micros((1e6 * parts as f64 / spare_per_s.max(LEAST_SPARE_PER_S)) as i64)),
            would_holds_jam: is_large && self.pulls.is_jammed(),
            are_too_many: self.is_flooded() || self.stats.backlog as f64 > LONGEST_IN_ORDER_S * self.pulls.per_s(),
        }
    }

    /// The part with all its input, unless it is lent.
    fn take_out(&mut self, number: usize) -> Option<Box<Part>> {
        // A round's tally counts a host's answer, so its hits must reach their traces before those are judged.
        for hit in self.common.rounds.hits.drain(..) {
            self.parts[part_of_ticket(hit.ticket)].input.errands.push(Errand::Hit(hit));
        }
        let berth = &mut self.parts[number];
        let mut part = berth.part.take()?;
        std::mem::swap(&mut part.input, &mut berth.input);
        assert!(berth.input.is_empty(), "a turn takes all its input");
        Some(part)
    }

    fn take_back(&mut self, number: usize, mut part: Box<Part>, assumed: Assumed) {
        self.apply_output(number, &mut part.output, assumed);
        let berth = &mut self.parts[number];
        if berth.stats.refused != part.stats.refused {
            self.refused_at = self.common.now;
        }
        self.was_blocked |= std::mem::take(&mut part.budget.was_blocked);
        berth.stats = part.stats;
        for precedence in part.budget.reservations.values_mut().map(|it| &mut it.precedence) {
            precedence.since = precedence.since.min(self.common.now);
        }
        berth.reservations = part.budget.reservations.values().copied().collect();
        berth.part = Some(part);
        self.stats.sum_up(self.parts.iter().map(|berth| &berth.stats));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use backtrail_model::{Cause, Class, ClusterKey, Epoch, HostId, HostInfo, Trigger, TriggerId};
    use backtrail_wire::link::{Hello, Offer, OfferReason, ToAgent, ToCoordinator};

    use super::*;
    use crate::{Intake, LinkAction, LinkId, Settings};

    /// One host has offered it so many traces at once.
    fn offered(count: usize, class: Class, lends_parts: bool) -> Coordinator {
        let mut core = Coordinator::new(Settings { lends_parts, ..Settings::default() });
        let info = HostInfo { name: "host".into(), epoch: Epoch(1), ..HostInfo::default() };
        let hello = ToCoordinator::Hello(Box::new(Hello {
            info,
            key_check: ClusterKey::default().check(),
            ..Hello::default()
        }));
        let offer = |sequence: u64| {
            let id = TriggerId { host: HostId::of("host"), epoch: Epoch(1), sequence };
            let (trigger, cause) = (Trigger::new(id, class, 0, 1), Cause::default());
            let (trace, reason) = (u128::from(sequence).into(), OfferReason::Fired { trigger, cause, repeats: 0 });
            ToCoordinator::Offer(Box::new(Offer {
                made_at_ms: 0,
                trace,
                reason,
                waited_ms: 0,
                is_pinned: false,
                crumbs: Default::default(),
            }))
        };
        let messages = [hello].into_iter().chain((1..=count as u64).map(offer)).collect();
        core.handle_agent(Duration::ZERO, LinkId(1), &mut Intake::default(), messages).unwrap();
        core
    }

    #[test]
    fn a_burst_of_either_class_waits_and_is_not_refused() {
        for class in [Class::Slow, Class::Error] {
            let mut core = offered(50_000, class, false);
            (1..=20).for_each(|tick| core.tick(Duration::from_millis(tick)));
            assert_eq!((core.stats().offers, core.stats().traces, core.stats().refused), (50_000, 50_000, [0; 3]));
        }
    }

    fn asks_sent(core: &mut Coordinator) -> usize {
        let sent = core.poll_links().flat_map(|(_, action)| match action {
            LinkAction::Send(messages) => messages,
            LinkAction::Close => panic!("the link was closed"),
        });
        sent.filter(|message| matches!(message, ToAgent::Ask { .. })).count()
    }

    #[test]
    fn a_part_whose_turn_takes_long_holds_up_no_other() {
        let (mut core, mut slow) = (offered(12_000, Class::Error, true), None);
        for tick in 1..=30 {
            core.tick(Duration::from_millis(5 * tick));
            for job in core.poll_jobs().collect::<Vec<_>>() {
                match job.part() {
                    0 => assert!(slow.replace(job).is_none(), "a part has one job at a time"),
                    _ => core.handle_done(job.run()),
                }
            }
        }
        let without_it = asks_sent(&mut core);
        assert!((9_000..10_000).contains(&without_it), "{without_it}");
        core.handle_done(slow.unwrap().run());
        for tick in 31..=60 {
            core.tick(Duration::from_millis(5 * tick));
            core.poll_jobs().collect::<Vec<_>>().into_iter().for_each(|job| core.handle_done(job.run()));
        }
        assert_eq!(without_it + asks_sent(&mut core), 12_000);
    }
}
