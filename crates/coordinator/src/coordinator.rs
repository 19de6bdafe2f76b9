//! The coordinator's decisions, as a state machine with no I/O and no clock.

use std::time::Duration;

use backtrail_model::{Cause, Class, HostId, Refusal, RefusalReason, Text, Ticket, TraceId, Trigger};
use backtrail_rules::Merger;
use backtrail_wire::link::{Offer, OfferReason, Outcome, RollAnswer, ToAgent, ToCoordinator};
use backtrail_wire::store::{ManualOutcome, Prior, SealResult, StoreReply, StoreRequest};

use crate::admission::{Admission, Load};
use crate::collection::{Collection, Phase};
use crate::decide::Next;
use crate::fleet::{HostIndex, LinkId};
use crate::intake::{Digest, Facts, Inbound, Message};
use crate::links::{LinkAction, Links};
use crate::report::Report;
use crate::returns::Returns;
use crate::roll::RoundState;
use crate::shared::{Settings, Shared, Stats};
use crate::table::{MAX_SLOTS, RecentlyStored, Table};
use crate::time::{Time, millis};

/// The longest that a caller may leave between ticks. A longer pause is taken as a stall of this process.
pub const MAX_TICK_INTERVAL: Duration = Duration::from_millis(100);
const STALL: Time = millis(500);
/// A trace that takes longer than this stops sharing buffers with those that arrived beside it.
const DETACH_AFTER: Time = millis(600);
/// The period of the chores that look at every collection or host.
const CHORES_EVERY: Time = millis(100);
/// Traces are collected again for a returned host only while the backlog is under this.
const RECHECK_BELOW_BACKLOG: u64 = 20_000;
const RECHECKS_PER_CHORE: usize = 1000;

/// Give it messages with `handle_*`, call [`Self::tick`], then take its output with `poll_*`.
#[derive(Debug)]
pub struct Coordinator {
    shared: Shared,
    table: Table,
    links: Links,
    admission: Admission,
    report: Report,
    returns: Returns,
    recently_stored: RecentlyStored,
    merger: Merger,
    ticked_at: Time,
    chores_at: Time,
    is_draining: bool,
}

impl Coordinator {
    pub fn new(mut settings: Settings) -> Self {
        settings.max_traces = settings.max_traces.min(MAX_SLOTS / 2);
        Self {
            merger: Merger::new(settings.merger),
            shared: Shared::new(settings),
            table: Table::default(),
            links: Links::default(),
            admission: Admission::default(),
            report: Report::default(),
            returns: Returns::default(),
            recently_stored: RecentlyStored::default(),
            ticked_at: 0,
            chores_at: 0,
            is_draining: false,
        }
    }

    pub fn stats(&self) -> Stats {
        let (traces, links) = (self.table.len() as u64, self.links.len() as u64);
        Stats { traces, links, is_shedding: self.admission.is_shedding(), ..self.shared.stats }
    }

    /// Whether it has the store's roster, without which it cannot call the roll.
    pub fn is_ready(&self) -> bool {
        self.shared.fleet.roster_version != 0 && !self.is_draining
    }

    /// Whether it has no trace in progress and nothing to report.
    pub fn is_idle(&self) -> bool {
        self.table.len() == 0 && self.report.is_idle() && self.shared.fleet.to_flush.is_empty()
    }

    /// Sends new offers to other coordinators, before a clean stop.
    pub fn drain(&mut self) {
        self.is_draining = true;
        self.shared.fleet.indices().for_each(|host| self.shared.fleet.send(host, ToAgent::Draining));
    }

    pub fn poll_links(&mut self) -> std::vec::Drain<'_, (LinkId, LinkAction)> {
        self.links.actions.drain(..)
    }

    pub fn poll_store(&mut self) -> std::vec::Drain<'_, StoreRequest> {
        self.shared.to_store.drain(..)
    }

    fn set_time(&mut self, now: Duration) {
        self.shared.now = now.as_micros() as Time;
    }

    fn load(&self) -> Load {
        let fullness = self.table.len() as f64 / self.shared.settings.max_traces as f64;
        Load { backlog: self.shared.stats.backlog, fullness }
    }

    pub fn handle_link_closed(&mut self, now: Duration, link: LinkId) {
        self.set_time(now);
        self.links.forget(link, &mut self.shared);
    }

    /// Takes messages from one link, in order. A link begins with its first `Hello`.
    pub fn handle_agent(&mut self, now: Duration, link: LinkId, inbound: Inbound) {
        self.set_time(now);
        let mut host = self.links.host(link);
        let Inbound { messages, mut facts } = inbound;
        // A host that can send but not receive goes on offering and reporting, which is no sign that it will answer.
        let is_answering = messages.iter().any(|message| {
            use ToCoordinator::{Offer, Ping, Sketches, Status};
            !matches!(message, Message::Other(Offer(_) | Ping | Sketches(_) | Status { .. }))
        });
        for message in messages {
            match (message, host) {
                (Message::Piece(digest), Some(host)) => self.handle_piece(host, digest, &mut facts),
                (Message::Other(ToCoordinator::Hello { info, key_check, pool_age_ms }), _) => {
                    let pool_born = self.shared.now - millis(pool_age_ms);
                    if let Some(new) = self.links.hello(link, *info, key_check, pool_born, &mut self.shared) {
                        self.welcome(new);
                    }
                    host = self.links.host(link);
                }
                (Message::Other(message), Some(host)) => self.handle_message(host, message),
                (_, None) => {}
            }
        }
        let Shared { fleet, rolls, now, .. } = &mut self.shared;
        if let Some(host) = host.filter(|_| is_answering) {
            fleet[host].link.iter_mut().for_each(|link| link.heard_at = *now);
            rolls.catch_up(fleet, host, *now);
        }
    }

    fn welcome(&mut self, host: HostIndex) {
        // The ping tells the agent that it was accepted.
        self.shared.fleet.send(host, if self.is_draining { ToAgent::Draining } else { ToAgent::Ping });
        if self.admission.is_shedding() {
            self.shared.fleet.send(host, ToAgent::Shed(Box::new(self.admission.advertised.clone())));
        }
    }

    fn handle_message(&mut self, host: HostIndex, message: ToCoordinator) {
        let Shared { fleet, now, .. } = &mut self.shared;
        match message {
            ToCoordinator::Offer(offer) => self.handle_offer(host, *offer),
            ToCoordinator::RollAnswer(answer) => self.handle_roll_answer(host, &answer),
            ToCoordinator::GaveUp { ticket } => match self.table.get(ticket) {
                Some(collection) if collection.phase == Phase::Sealing => {
                    collection.has_lost_pin = true;
                    collection.walk.entry(host).taken = 0;
                }
                _ => self.refuse(ticket, RefusalReason::PinSpace),
            },
            ToCoordinator::Status { status, refusals } => {
                self.report.add_status(fleet[host].id, fleet[host].info.epoch, *status, refusals);
            }
            ToCoordinator::Sketches(sketches) => {
                let thresholds = self.merger.merge(&sketches, *now as u64 / 1000);
                if !thresholds.is_empty() {
                    fleet.send(host, ToAgent::Thresholds(thresholds));
                }
            }
            ToCoordinator::Ping => fleet.send(host, ToAgent::Pong),
            ToCoordinator::Pong => {
                if let Some(link) = &mut fleet[host].link {
                    link.pings.pop_front();
                }
            }
            ToCoordinator::Goodbye => {
                fleet[host].departed = true;
                self.report.departed.push(fleet[host].id);
            }
            ToCoordinator::Hello { .. } | ToCoordinator::Source { .. } | ToCoordinator::Piece(_) => {}
        }
    }

    fn note_loss(&mut self, host: HostIndex, loss_ms_ago: Option<u64>) {
        if let Some(ago) = loss_ms_ago {
            let time = self.shared.now - millis(ago);
            self.shared.fleet[host].dropped_at = time;
            self.shared.fleet.note_loss(host, time);
        }
    }

    fn handle_piece(&mut self, host: HostIndex, digest: Digest, facts: &mut Facts) {
        self.note_loss(host, digest.piece.loss_ms_ago);
        let shared = &mut self.shared;
        shared.stats.pieces += 1;
        shared.stats.record_bytes += u64::from(digest.record_bytes);
        match self.table.touch(digest.piece.ticket) {
            Some(collection) => collection.add_piece(host, digest, facts, shared),
            None => shared.credit.received(&mut shared.fleet, host, digest.record_bytes, None, shared.now),
        }
    }

    fn handle_roll_answer(&mut self, host: HostIndex, answer: &RollAnswer) {
        self.note_loss(host, answer.loss_ms_ago);
        let shared = &mut self.shared;
        let is_late = matches!(shared.rolls.state(answer.round), RoundState::Sent(round) if round.is_settled);
        for (ticket, trace) in shared.rolls.answer(&mut shared.fleet, host, answer.round, &answer.hits) {
            if let Some(collection) = self.table.touch(ticket) {
                collection.refresh(host, shared);
                collection.walk.entry(host).claim();
            } else if is_late {
                // The trace was sealed without this host, which nothing led it to suspect.
                self.returns.remember(host, trace, true);
            }
        }
    }

    fn handle_offer(&mut self, host: HostIndex, offer: Offer) {
        self.shared.stats.offers += 1;
        let Offer { trace, reason, waited_ms, crumbs } = offer;
        let (trigger, cause) = match reason {
            OfferReason::Fired { trigger, cause } => (Some(trigger), cause),
            OfferReason::Orphaned { trigger } => (Some(trigger), Cause::default()),
            OfferReason::Late => (None, Cause::default()),
        };
        let ticket = match self.find_or_admit(trace, trigger, waited_ms) {
            Ok(ticket) => ticket,
            Err(outcome) => return self.shared.fleet.send(host, ToAgent::Release { trace, ticket: None, outcome }),
        };
        let shared = &mut self.shared;
        let collection = self.table.touch(ticket).expect("it was just found or opened");
        match (trigger, &mut collection.rolled) {
            (Some(trigger), _) => {
                let origin = shared.fleet.find(trigger.id.host).map(|origin| shared.fleet[origin].info.name.clone());
                collection.add_trigger(trigger, origin.unwrap_or(Text::const_new("api")), cause);
            }
            // What began after the roll call may have company.
            (None, Some(rolled)) => rolled.signature = None,
            (None, None) => {}
        }
        // An ask that is still on its way answers this offer. Another would keep a slow host owing for ever.
        if !collection.walk.get(host).is_some_and(|asked| asked.is_ask_on_its_way(&shared.fleet[host])) {
            collection.ask(host, shared);
        }
        collection.walk.entry(host).claim();
        if collection.phase != Phase::Reading {
            collection.follow(&crumbs, shared);
        }
    }

    /// The trace's collection, or the answer to an offer that gets none.
    fn find_or_admit(&mut self, trace: TraceId, trigger: Option<Trigger>, waited_ms: u32) -> Result<Ticket, Outcome> {
        if let Some(ticket) = self.table.ticket_of(trace) {
            return Ok(ticket);
        }
        let (load, is_stored) = (self.load(), self.recently_stored.contains(trace));
        if let Some(Trigger { class, kind, .. }) = trigger {
            let is_admitted =
                if is_stored { load.fullness < 1.0 } else { self.admission.admit(trace, class, kind, load) };
            if !is_admitted {
                self.shared.stats.refused[class as usize] += 1;
                return Err(Outcome::Refused { class, reason: RefusalReason::Overload });
            }
        } else if self.admission.is_shedding() || load.fullness >= 0.5 || self.shared.fleet.roster_version == 0 {
            return Err(Outcome::Later);
        }
        let reads_first = is_stored || trigger.is_none();
        let waited = if reads_first { 0 } else { millis(waited_ms.into()) };
        Ok(self.open(trace, waited, reads_first))
    }

    fn open(&mut self, trace: TraceId, waited: Time, reads_first: bool) -> Ticket {
        let ticket = self.table.open(trace, self.shared.settings.sealer, self.shared.now - waited);
        let collection = self.table.touch(ticket).expect("it was just opened");
        if reads_first {
            collection.read_store(&mut self.shared);
        }
        ticket
    }

    fn handle_manual(&mut self, trace: TraceId, trigger: Trigger) {
        let ticket = match self.find_or_admit(trace, Some(trigger), 0) {
            Ok(ticket) => ticket,
            Err(_) => {
                let reason = RefusalReason::Overload;
                self.report.add_refusal(Refusal { trace, class: Class::Manual, reason, host: HostId::API });
                return self.report.manual_outcomes.push((trigger.id, ManualOutcome::Refused(reason)));
            }
        };
        let collection = self.table.touch(ticket).expect("it was just found or opened");
        collection.add_trigger(
            trigger,
            Text::const_new("api"),
            Cause { rule: Text::const_new("manual"), ..Cause::default() },
        );
        collection.manual.push(trigger.id);
        collection.is_recheck = true;
    }

    pub fn handle_store(&mut self, now: Duration, reply: StoreReply) {
        self.set_time(now);
        let shared = &mut self.shared;
        match reply {
            StoreReply::Chunk { attempt, index, result: Ok(()) } => {
                if let Some(collection) = self.table.touch(attempt.ticket) {
                    collection.spool.acknowledge(index, shared);
                }
            }
            StoreReply::Chunk { attempt, result: Err(reason), .. } => self.refuse(attempt.ticket, reason),
            StoreReply::Seal { attempt, result } => self.handle_sealed(attempt.ticket, result),
            StoreReply::Prior { ticket, prior } => self.handle_prior(ticket, prior),
            StoreReply::Sync(synced) => {
                if let Some((version, roster)) = synced.roster {
                    shared.fleet.load_roster(version, roster, shared.now);
                }
                for (trace, trigger) in self.report.synced(synced.manual) {
                    self.handle_manual(trace, trigger);
                }
            }
            StoreReply::IsPending { query, trace } => {
                let collection = self.table.ticket_of(trace).and_then(|ticket| self.table.get(ticket));
                let pending = collection.is_some_and(|collection| collection.first.is_some());
                shared.to_store.push(StoreRequest::Pending { query, pending });
            }
        }
    }

    fn handle_prior(&mut self, ticket: Ticket, prior: Option<Prior>) {
        let Some(collection) = self.table.touch(ticket).filter(|collection| collection.phase == Phase::Reading) else {
            return;
        };
        // The hosts that a revision blames can be carried on only once they are known.
        if prior.is_some() && self.shared.fleet.roster_version == 0 {
            return collection.read_store(&mut self.shared);
        }
        (collection.phase, collection.has_read_store) = (Phase::Collecting, true);
        let is_open = match prior {
            Some(prior) => collection.build_on(prior, &mut self.shared),
            None if collection.first.is_none() => return self.finish(ticket, |_| Outcome::Unflagged),
            // A revision that it built on has expired, and took with it spans that were not kept here.
            None => collection.base.is_none(),
        };
        if !is_open {
            self.finish(ticket, |_| Outcome::Closed);
        }
    }

    fn handle_sealed(&mut self, ticket: Ticket, result: SealResult) {
        let Some(collection) = self.table.get(ticket).filter(|collection| collection.phase == Phase::Sealing) else {
            return;
        };
        let stats = &mut self.shared.stats;
        match result {
            SealResult::Committed => {
                let sealed = &collection.sealed;
                stats.complete += u64::from(sealed.is_complete);
                stats.partial += u64::from(sealed.is_partial);
                stats.unverified += u64::from(!sealed.is_complete && !sealed.is_partial);
                stats.later_revisions += u64::from(collection.base.is_some());
                self.admission.note_finished();
                self.finish_stored(ticket);
            }
            SealResult::Conflict if collection.has_lost_pin => self.refuse(ticket, RefusalReason::PinSpace),
            SealResult::Conflict => {
                stats.conflicts += 1;
                collection.spool.take_back();
                collection.is_recheck = true;
                collection.read_store(&mut self.shared);
            }
            SealResult::Refused(reason) => self.refuse(ticket, reason),
        }
    }

    fn finish_stored(&mut self, ticket: Ticket) {
        let Some(collection) = self.table.get(ticket) else { return };
        let (trace, first) = (collection.trace, collection.first.map(|first| first.id));
        let class = collection.sealed.class.unwrap_or(collection.class);
        self.recently_stored.insert(trace, self.shared.now);
        collection.sealed.absent.iter().for_each(|&(host, is_named)| self.returns.remember(host, trace, is_named));
        if collection.is_over_limit {
            return self.finish(ticket, |_| Outcome::Closed);
        }
        self.finish(ticket, |(host, taken)| Outcome::Stored {
            class,
            by: first.filter(|first| first.host == host),
            taken,
        });
    }

    fn refuse(&mut self, ticket: Ticket, reason: RefusalReason) {
        let Some(&mut Collection { trace, class, ref manual, .. }) = self.table.get(ticket) else { return };
        self.shared.stats.refused[class as usize] += 1;
        if !manual.is_empty() {
            self.report.add_refusal(Refusal { trace, class: Class::Manual, reason, host: HostId::API });
        }
        self.finish(ticket, |_| Outcome::Refused { class, reason });
    }

    /// Ends a collection. `outcome` is given each host, with the bytes of its stream that are stored.
    fn finish(&mut self, ticket: Ticket, outcome: impl Fn((HostId, u64)) -> Outcome) {
        let Some(mut collection) = self.table.close(ticket) else { return };
        let (shared, trace) = (&mut self.shared, collection.trace);
        shared.stats.backlog -= u64::from(collection.is_backlog);
        collection.spool.close(shared);
        for asked in collection.walk.iter() {
            let host = &shared.fleet[asked.host];
            let (ticket, outcome) = (asked.is_subscribed(host).then_some(ticket), outcome((host.id, asked.taken)));
            // A host with no subscription offers again, unless its offer is answered here.
            if ticket.is_some() || matches!(outcome, Outcome::Unflagged | Outcome::Closed) {
                shared.fleet.send(asked.host, ToAgent::Release { trace, ticket, outcome });
            }
        }
        self.report.manual_outcomes.extend(collection.manual.iter().map(|&id| {
            let outcome = match outcome((HostId::API, 0)) {
                Outcome::Stored { by, .. } if by == Some(id) => ManualOutcome::Stored,
                Outcome::Refused { reason, .. } => ManualOutcome::Refused(reason),
                _ => ManualOutcome::Merged,
            };
            (id, outcome)
        }));
    }

    /// Call it after each batch of input, and at least every [`MAX_TICK_INTERVAL`].
    pub fn tick(&mut self, now: Duration) {
        self.set_time(now);
        let now = self.shared.now;
        if now - std::mem::replace(&mut self.ticked_at, now) > STALL {
            self.shared.grace_until = now + 2 * STALL;
        }
        self.shared.fleet.refresh();
        if now >= self.chores_at {
            self.chores_at = now + CHORES_EVERY;
            self.do_chores();
        }
        let mut woken = Vec::new();
        self.shared.rolls.tick(&mut self.shared.fleet, now, &mut woken);
        self.table.touch_all(woken);
        for ticket in self.table.take_due(now) {
            self.advance(ticket);
        }
        let shared = &mut self.shared;
        if shared.stats.held_bytes < shared.settings.memory {
            shared.credit.give_back(&mut shared.fleet, now);
        }
        self.report.tick(shared, || self.merger.thresholds(now as u64 / 1000));
        self.links.flush(shared);
    }

    fn advance(&mut self, ticket: Ticket) {
        let Some(collection) = self.table.get(ticket) else { return };
        collection.is_dirty = false;
        let next = collection.decide(&mut self.shared);
        if collection.phase == Phase::Collecting && self.shared.now - collection.start > DETACH_AFTER {
            collection.spool.detach();
        }
        let is_backlog = !matches!(next, Next::Wait(_));
        self.shared.stats.backlog += u64::from(is_backlog);
        self.shared.stats.backlog -= u64::from(std::mem::replace(&mut collection.is_backlog, is_backlog));
        match next {
            Next::Work(time) | Next::Wait(time) => self.table.wake_by(ticket, time),
            Next::Store => {}
            Next::Unchanged => self.finish_stored(ticket),
            Next::Refuse(reason) => self.refuse(ticket, reason),
        }
    }

    fn do_chores(&mut self) {
        let now = self.shared.now;
        if self.admission.tick(now, self.load()) {
            let (fleet, shedding) = (&mut self.shared.fleet, &self.admission.advertised);
            fleet.indices().for_each(|host| fleet.send(host, ToAgent::Shed(Box::new(shedding.clone()))));
        }
        if std::mem::take(&mut self.links.has_news) {
            let fleet = &self.shared.fleet;
            let is_relinked = |collection: &&mut Collection| {
                collection
                    .walk
                    .iter()
                    .any(|asked| fleet[asked.host].link.is_some() && !asked.is_subscribed(&fleet[asked.host]))
            };
            let tickets: Vec<Ticket> =
                self.table.iter_mut().filter(is_relinked).map(|found| found.attempt.ticket).collect();
            self.table.touch_all(tickets);
        }
        self.relieve_memory();
        if self.shared.stats.backlog < RECHECK_BELOW_BACKLOG
            && !self.admission.is_shedding()
            && self.load().fullness < 0.5
        {
            for (host, trace) in self.returns.take(&self.shared.fleet, now, RECHECKS_PER_CHORE) {
                let ticket = self.table.ticket_of(trace).unwrap_or_else(|| self.open(trace, 0, true));
                let collection = self.table.touch(ticket).expect("it was just found or opened");
                collection.is_recheck = true;
                collection.refresh(host, &mut self.shared);
            }
        }
    }

    /// Sends the spans of unfinished traces ahead, oldest first, so that they can never fill the budget and leave
    /// no credit for the pieces that would finish them.
    fn relieve_memory(&mut self) {
        let limit = self.shared.settings.memory / 2;
        if self.shared.stats.held_bytes < limit {
            return;
        }
        let mut unfinished: Vec<&mut Collection> = self
            .table
            .iter_mut()
            .filter(|collection| collection.phase == Phase::Collecting && collection.spool.buffered > 0)
            .collect();
        let mut buffered: u64 = unfinished.iter().map(|collection| collection.spool.buffered).sum();
        if buffered < limit {
            return;
        }
        unfinished.sort_by_key(|collection| (collection.is_backlog, collection.start));
        for collection in unfinished {
            if buffered < limit - limit / 8 {
                break;
            }
            buffered -= collection.spool.buffered;
            collection.spill(&mut self.shared);
        }
    }
}
