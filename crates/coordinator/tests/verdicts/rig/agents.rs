//! The scripted agents: what each holds, and how it answers the coordinator.

use std::collections::VecDeque;

use backtrail_coordinator::{Intake, LinkId};
use backtrail_model::{Cause, Class, ClusterKey, HostId, HostInfo, Ticket, Trigger, TriggerId};
use backtrail_wire::ancestry::{FromHost, Outline, Step, ToHost};
use backtrail_wire::link::{
    Cursor, Losses, Offer, OfferReason, Outcome, Piece, RollAnswer, RollCall, ToAgent, ToCoordinator,
};

use super::Rig;

#[derive(Default)]
pub struct Host {
    pub info: HostInfo,
    /// A real agent, which answers in place of the script.
    pub(super) live: Option<super::live::Live>,
    pub(super) link: Option<(LinkId, Intake)>,
    pub(super) restorer: backtrail_wire::repeats::Restorer,
    pub records: Vec<u8>,
    /// The ticket, its asks, and the bytes sent.
    pub(super) stream: Option<(Ticket, u32, usize)>,
    pub pool_born_ms: u64,
    pub copy_ends_at_ms: Option<u64>,
    /// `None` stands for an unbroken one.
    pub lineage: Option<backtrail_wire::link::Lineage>,
    /// When the oldest record that it holds was written.
    pub oldest_ms: Option<u64>,
    pub(super) newest_ms: Option<u64>,
    /// When it last lost a record without remembering whose.
    pub lost_ms: Option<u64>,
    /// When the newest record that it has evicted and forgotten was written.
    pub forgot_ms: Option<u64>,
    pub kept_stays: Vec<backtrail_wire::stays::KeptStay>,
    /// Its outline of the trace, and what it has been told of suspects.
    pub steps: Vec<Step>,
    pub entries: Vec<(u64, u32)>,
    pub ancestry: Vec<ToHost>,
    pub is_paused: bool,
    /// Its agent is of 0.8.0, and raises no alert for a trace that it streams.
    pub is_old: bool,
    pub horizon_ms: Option<u64>,
    pub heard_of: Vec<u64>,
    pub reported: Vec<u64>,
    pub lost_entries: Vec<backtrail_wire::in_flight::LostEntries>,
    /// It reads each message this long after it was sent.
    pub delay_ms: u64,
    /// So much of that delay is on the way back.
    pub pong_age_ms: u64,
    /// Its boot clock has lost this long, as a restored machine's has. Only its pongs show that.
    pub clock_lost_ms: u64,
    pub(super) wall_ahead_us: u64,
    pub(super) stepped_ms: u64,
    /// Its link carries nothing until then, and loses nothing.
    pub stalled_until_ms: u64,
    pub(super) unread: VecDeque<(u64, ToAgent)>,
    /// It sends new records only when it is asked.
    pub is_slow_to_send: bool,
    /// It sends no piece at all, and still answers roll calls and pings.
    pub withholds_pieces: bool,
    /// It says that it has more, and never sends it.
    pub has_more: bool,
    /// It says that it has this many bytes left, as a large piece does.
    pub left: u64,
    pub has_full_watch_table: bool,
    pub(super) declined_ms: Option<u64>,
    /// It has room for new watches, but vouches for none.
    pub has_forgotten_endings: bool,
    /// When it last may have overlooked late work.
    pub overlooked_ms: Option<u64>,
    /// While there is a list, roll calls wait in it, as those of a long replay wait behind asks.
    pub holds_back_roll_calls: Option<Vec<ToAgent>>,
    pub is_short_of_pins: bool,
    /// A host that is short of pins is crowded in any case.
    pub is_crowded: bool,
    /// Its offers say that an earlier coordinator has pinned the trace on every host.
    /// Its offers were made this long before they are read.
    pub offer_age_ms: u64,
    pub dropped_links_ms: Option<u64>,
    /// When the oldest late work came that it has yet to see stored.
    pub unstored_ms: Option<u64>,
    pub is_rejected: bool,
    /// `None` for an agent that takes no rules.
    pub rules_serial: Option<u64>,
    pub awaits_rules: bool,
    pub rules_heard: Vec<u64>,
    pub has_evicted: bool,
    /// It was told that a revision has all its records.
    pub believes_stored: bool,
    pub had_exporters_heard: usize,
    /// It sends this many of its first bytes as a piece of their own, and calls that a repeat.
    pub repeated_bytes: usize,
    /// Its next piece is an empty repeat.
    pub has_shed_repeats: bool,
    /// The visits that its agent knows to be a queue's deliveries.
    pub deliveries: Vec<u64>,
    pub is_powering_off: bool,
    pub frames_heard: usize,
    pub rolls_heard: usize,
    /// The time from which the last of those asked.
    pub since_heard_ms: Option<u64>,
    /// Those of them that were from a dead coordinator's log, while its watch lasted.
    pub replays_heard: usize,
    /// And those from such a log that came as its watch ended.
    pub last_looks_heard: usize,
    pub holds_heard: usize,
    pub shares: backtrail_wire::link::Shares,
    pub asked_as: Option<Class>,
    /// For its pieces, and those that its asks have given back.
    pub links: Vec<backtrail_model::TraceId>,
    pub links_given: Vec<backtrail_model::TraceId>,
    pub released: Vec<Outcome>,
    /// The sequence number and the count of each trigger that it was told is covered.
    pub covered: Vec<(u64, u32)>,
    /// The record bytes that it was last allowed in all.
    pub allowed: u64,
    pub(super) cursors: Vec<Cursor>,
    /// A record has come since its last answer. An old agent leaves out those that its stream brings.
    pub(super) has_alert: bool,
}

impl Rig {
    pub fn send(&mut self, host: usize, message: ToCoordinator) {
        let now = self.now();
        let (link, intake) = self.hosts[host].link.as_mut().unwrap();
        self.core.handle_agent(now, *link, intake, vec![message]).unwrap();
    }

    pub fn fire(&mut self, host: usize, class: Class) {
        self.fire_late(host, class, 0);
    }

    /// Offers a trigger that fired a while ago.
    pub fn fire_late(&mut self, host: usize, class: Class, waited_ms: u32) {
        let HostInfo { name, epoch, .. } = &self.hosts[host].info;
        let id = TriggerId { host: HostId::of(name), epoch: *epoch, sequence: self.now_ms };
        let trigger = Trigger::new(id, class, 0, self.now_ms);
        self.send_offer(host, OfferReason::Fired { repeats: 0, trigger, cause: Cause::default() }, waited_ms);
    }

    pub fn offer(&mut self, host: usize, reason: OfferReason) {
        self.send_offer(host, reason, 0);
    }

    fn send_offer(&mut self, host: usize, reason: OfferReason, waited_ms: u32) {
        let (is_pinned, made_at_ms) = (false, self.now_ms - self.hosts[host].offer_age_ms);
        let offer = Offer { trace: self.trace, reason, waited_ms, is_pinned, crumbs: Default::default(), made_at_ms };
        self.send(host, ToCoordinator::Offer(Box::new(offer)));
    }

    pub fn send_piece(&mut self, index: usize) {
        let host = &mut self.hosts[index];
        if host.withholds_pieces {
            return;
        }
        let (ticket, asks, sent) = host.stream.as_mut().unwrap();
        let is_repeat = *sent < host.repeated_bytes || std::mem::take(&mut host.has_shed_repeats);
        let end = if is_repeat { host.repeated_bytes } else { host.records.len() };
        let records = host.records[std::mem::replace(sent, end)..end].to_vec();
        let piece = Piece {
            ticket: *ticket,
            links: host.links.clone(),
            asks: *asks,
            records,
            is_repeat,
            deliveries: host.deliveries.clone(),
            left: host.left.max((host.has_more || is_repeat).into()),
            began_at_ms: host.oldest_ms,
            newest_at_ms: host.newest_ms,
            evicted: host.has_evicted && !host.believes_stored,
            evicted_as_stored: host.has_evicted && host.believes_stored,
            is_stored: host.has_evicted && host.believes_stored,
            ..Piece::default()
        };
        self.send(index, ToCoordinator::Piece(piece));
        if is_repeat {
            self.send_piece(index);
        }
    }

    pub fn answer_held_roll_calls(&mut self, host: usize) {
        self.hosts[host].holds_back_roll_calls.take().into_iter().flatten().for_each(|call| self.answer(host, call));
    }

    pub(super) fn answer(&mut self, index: usize, mut message: ToAgent) {
        let host = &mut self.hosts[index];
        if let Some(live) = &mut host.live {
            return live.inbox.push(message);
        }
        if let ToAgent::RollCall(call) = &mut message {
            host.restorer.restore(call).unwrap();
        }
        if let (ToAgent::RollCall(_), Some(held)) = (&message, &mut host.holds_back_roll_calls) {
            return held.push(message);
        }
        match message {
            ToAgent::Ask { trace, .. } | ToAgent::Release { trace, .. } if trace != self.trace => {}
            ToAgent::Ask { ticket, trigger, links, .. } => {
                host.asked_as = Some(trigger.class);
                host.links_given.extend(links);
                let (_, asks, sent) = host.stream.filter(|stream| stream.0 == ticket).unwrap_or_default();
                host.stream = Some((ticket, asks + 1, sent));
                self.send_piece(index);
            }
            ToAgent::RollCall(call) => self.answer_roll_call(index, &call),
            ToAgent::Release { outcome, .. } => {
                host.stream = None;
                host.released.push(outcome);
            }
            ToAgent::Covered { triggers, .. } => {
                host.covered.extend(triggers.into_iter().map(|(id, count)| (id.sequence, count)));
            }
            ToAgent::Allow { allowance, .. } => host.allowed = allowance,
            ToAgent::Welcome | ToAgent::Ping => {
                let sent_at_ms = self.now_ms - host.pong_age_ms - host.clock_lost_ms;
                let unix_us = sent_at_ms * 1000 + host.wall_ahead_us;
                let stepped_ms = host.stepped_ms;
                self.send(index, ToCoordinator::Pong { sent_at_ms, unix_us, stepped_ms })
            }
            ToAgent::HadExporters { .. } => host.had_exporters_heard += 1,
            ToAgent::HeardOf { transaction } => host.heard_of.push(transaction),
            ToAgent::Reported { sequence: sequence @ 1.. } => host.reported.push(sequence),
            ToAgent::KeepStay(stay) => {
                host.kept_stays.retain(|kept| kept.info.name != stay.info.name);
                host.kept_stays.push(*stay);
            }
            ToAgent::ForgetStay(id) => host.kept_stays.retain(|kept| HostId::of(&kept.info.name) != id),
            ToAgent::Ancestry(message) => {
                host.ancestry.push(*message.clone());
                if let ToHost::Look { number, .. } = *message {
                    let fingerprint = ClusterKey::default().fingerprint(self.trace).0;
                    let outlines = vec![Outline {
                        fingerprint,
                        steps: host.steps.clone(),
                        entries: host.entries.clone(),
                        is_cut: false,
                    }];
                    self.send(index, ToCoordinator::Ancestry(FromHost::Outlines { look: number, outlines }));
                }
            }
            ToAgent::LostEntries(lost) => host.lost_entries.push(lost),
            ToAgent::Shares(shares) => host.shares = shares,
            ToAgent::Rules(rules) => host.rules_heard.push(rules.serial),
            ToAgent::Rejected(_) => host.is_rejected = true,
            _ => {}
        }
    }

    fn answer_roll_call(&mut self, index: usize, call: &RollCall) {
        let host = &mut self.hosts[index];
        let mut asked = call.asked.iter().chain(&call.standing).flat_map(|batch| batch.to_vec());
        let ours = asked.position(|one| one == ClusterKey::default().fingerprint(self.trace));
        host.rolls_heard += usize::from(ours.is_some());
        host.since_heard_ms = ours.map(|_| call.since_ms).or(host.since_heard_ms);
        let is_inherited = ours.is_some() && call.round >= RollCall::INHERITED;
        host.replays_heard += usize::from(is_inherited && !call.is_last_look);
        host.last_looks_heard += usize::from(is_inherited && call.is_last_look);
        let mut held = call.held.iter().flat_map(|batch| batch.to_vec());
        host.holds_heard += usize::from(held.any(|one| one == ClusterKey::default().fingerprint(self.trace)));
        let is_hit = match host.stream {
            Some((_, _, sent)) => sent < host.records.len(),
            None => host.has_evicted || !host.records.is_empty(),
        };
        let is_hit = is_hit && (host.stream.is_some() || host.newest_ms >= Some(call.since_ms) || call.since_ms == 0);
        let place = |holds: bool| Vec::from_iter(ours.filter(|_| holds).map(|place| place as u32));
        let is_stored = is_hit && host.believes_stored && host.stream.is_none();
        let (hits, stored) = (place(is_hit && !is_stored), place(is_stored));
        let evicted = place(is_hit && !is_stored && host.records.is_empty());
        host.cursors.extend(call.cursor);
        let (cursors, is_full) = (host.cursors.clone(), host.has_full_watch_table);
        let has_kept_accepted_watches =
            !host.has_forgotten_endings && host.overlooked_ms.is_none_or(|ms| ms + 66_000 <= self.now_ms);
        let (is_short_of_pins, has_kept_watches) = (host.is_short_of_pins, !is_full && has_kept_accepted_watches);
        let is_alerted = call.round < RollCall::INHERITED && std::mem::take(&mut host.has_alert) && !is_full;
        let alerts = is_alerted.then(|| ClusterKey::default().fingerprint(self.trace)).into_iter().collect();
        let declines = is_full && call.asked.iter().any(|batch| !batch.is_empty());
        host.declined_ms = declines.then_some(self.now_ms).or(host.declined_ms);
        let (declined_at_ms, overlooked_at_ms) = (host.declined_ms, host.overlooked_ms);
        let is_crowded = host.is_crowded || is_short_of_pins;
        let (dropped_links_at_ms, unstored_at_ms) = (host.dropped_links_ms, host.unstored_ms);
        let losses = Losses { dropped_at_ms: host.lost_ms, forgot_at_ms: host.forgot_ms };
        self.send(
            index,
            ToCoordinator::RollAnswer(RollAnswer {
                round: call.round,
                alerts,
                recalled: Default::default(),
                visits: 0,
                hits,
                losses,
                watch_ms: if declines { 0 } else { 60_000 },
                has_kept_watches,
                has_kept_accepted_watches,
                declined_at_ms,
                is_short_of_pins,
                is_crowded,
                dropped_links_at_ms,
                unstored_at_ms,
                overlooked_at_ms,
                cursors,
                evicted,
                stored,
            }),
        );
    }
}
