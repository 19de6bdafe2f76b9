//! Answering a coordinator: subscriptions, and pieces within their allowance.

use std::collections::VecDeque;

use backtrail_model::record::{Body, Record, records};
use backtrail_model::{Ticket, TraceId, Trigger};
use backtrail_wire::link::{MAX_PIECE_BYTES, Piece, ToCoordinator};

use super::links::Link;
use super::piece::{Draft, Reading};
use super::pin::{Asked, Offered, Pin, Subscription};
use super::watch::Ending;
use super::{Agent, Now};
use crate::pool::Pool;

/// One `advance` does about this much work on a link's turns, and as much on the pieces that it owes, so that however far behind
/// the agent is, rings are drained and asks pinned within a few milliseconds of CPU.
const SLICE_BYTES: usize = 512 << 10;
/// Finding and reading a piece costs about as much as sending this many bytes.
const PIECE_WORK: usize = 2 << 10;
/// A piece with this much left to send needs several round trips, and the agent stays awake for each of them.
const LARGE_PIECE_BYTES: u64 = 1 << 20;
const LARGE_ROUND_TRIP_MS: u64 = 2_000;
/// A smaller one that has used up its allowance is waited for this long.
const ROUND_TRIP_MS: u64 = 200;

impl Agent {
    pub(super) fn ask(&mut self, link: usize, trace: TraceId, ticket: Ticket, trigger: Trigger, allowance: u64) {
        let hash = self.settings.key.hash(trace);
        if !self.pin(trace, hash, trigger.rank(), 0) {
            self.reports.pins_given_up += 1;
            return self.links[link].out.push(ToCoordinator::GaveUp { trace, rank: trigger.rank() });
        }
        let subscription = self.subscribe(link, hash, ticket, Some(trigger));
        subscription.asks += 1;
        subscription.allowed = subscription.allowed.max(allowance);
        subscription.owed = true;
        self.pins.changed(hash);
    }

    /// The link's coordinator will ask for the trace or release it. Until then it counts as a subscriber that is sent nothing.
    pub(super) fn note_queued(&mut self, link: usize, trace: TraceId) {
        let hash = self.settings.key.hash(trace);
        let Some(pin) = self.pins.get(hash).filter(|pin| pin.trace == trace) else { return };
        let own = pin
            .pending
            .iter()
            .filter(|pending| pending.offered)
            .map(|pending| pending.trigger(self.totals.trigger_id(self.host, self.pool.epoch, pending.sequence)));
        let triggers = pin.asked.map(|asked| asked.trigger).into_iter().chain(own);
        let highest = triggers.rev().max_by_key(|trigger| trigger.rank());
        self.subscribe(link, hash, Subscription::QUEUED, highest);
        self.pins.changed(hash);
    }

    fn subscribe(&mut self, link: usize, hash: u64, ticket: Ticket, trigger: Option<Trigger>) -> &mut Subscription {
        let pin = self.pins.get_mut(hash).expect("only a pinned trace is subscribed to");
        let fresh = Subscription { link: link as u16, ticket, ..Subscription::default() };
        let place = pin.subscription(link).unwrap_or_else(|| {
            self.links[link].outstanding += 1;
            pin.subscriptions.push(fresh.clone());
            pin.subscriptions.len() - 1
        });
        let subscription = &mut pin.subscriptions[place];
        if subscription.ticket != ticket {
            // The collection that this one replaces has sent no release.
            pin.revisions.may_exist |= std::mem::replace(subscription, fresh).ticket != Subscription::QUEUED;
        }
        // An upgrade must not wait for its turn in the lower rank.
        subscription.queued &= trigger.is_none_or(|trigger| trigger.rank() <= pin.rank);
        if pin.is_late_work() && trigger.is_some() {
            pin.informed.clear();
        }
        let since_ms = pin.asked.map_or(self.now.ms, |asked| asked.since_ms);
        (pin.asked, pin.ending, pin.held) = (trigger.map(|trigger| Asked::new(trigger, since_ms)), false, None);
        if let Some(offered) = pin.offered.filter(|offered| usize::from(offered.link) == link) {
            self.links.set_offered(pin, Some(Offered { answered: true, ..offered }), self.now.ms);
        }
        &mut pin.subscriptions[place]
    }

    pub(super) fn allow(&mut self, link: usize, trace: TraceId, ticket: Ticket, allowance: u64) {
        let hash = self.settings.key.hash(trace);
        let Some(pin) = self.pins.get_mut(hash) else { return };
        if let Some(place) = pin.subscription(link).filter(|&place| pin.subscriptions[place].ticket == ticket) {
            pin.subscriptions[place].allowed = allowance;
            self.links.schedule(hash, pin);
        }
    }

    /// Sends a slice of what the link is due: pieces in turn, and then those that it is owed, each by class. Pings and roll calls
    /// are answered in any case, ahead of the pieces that are left, since every trace waits for each host's answer.
    pub(super) fn serve(&mut self, link: usize) {
        let (mut work, slice) = (0, SLICE_BYTES >> self.slice_halvings);
        while work < slice
            && !self.links[link].is_congested
            && let Some(hash) = take_next(&mut self.links[link].turns)
        {
            work += self.send_piece(link, hash, true);
        }
        let Link { needs_pieces_first, pings, ref roll_calls, .. } = self.links[link];
        let (mut work, must_send_all) = (0, needs_pieces_first && pings + roll_calls.len() > 0);
        while (work < slice || must_send_all)
            && let Some(hash) = take_next(&mut self.links[link].owed)
        {
            work += self.send_piece(link, hash, false);
        }
        // A pong shows that the machine is a restored snapshot, so it goes ahead of the answers that this would refute.
        (0..std::mem::take(&mut self.links[link].pings)).for_each(|_| self.send_pong(link));
        std::mem::take(&mut self.links[link].roll_calls).iter().for_each(|call| self.answer_roll_call(link, call));
        self.trim_turns(link);
    }

    /// Subscriptions that end while a link is congested leave their turns behind.
    fn trim_turns(&mut self, place: usize) {
        let link = &mut self.links[place];
        for turns in link.turns.iter_mut().filter(|turns| turns.len() > 64 + 4 * link.outstanding) {
            let mut seen = std::collections::BTreeSet::new();
            turns.retain(|&hash| {
                self.pins.get(hash).is_some_and(|pin| pin.subscription(place).is_some()) && seen.insert(hash)
            });
        }
    }

    /// Sends the subscription's next records if it is its turn, and otherwise the piece that it may be owed. That is
    /// empty unless all of it is small and the link has room. Returns its work.
    fn send_piece(&mut self, link: usize, hash: u64, is_turn: bool) -> usize {
        let (is_stored, backlog_ms) = (self.ending(hash).is_some_and(Ending::is_stored), self.steady_backlog_ms());
        let awaits_rules = self.links.awaits_rules;
        let Some(pin) = self.pins.get_mut(hash) else { return 0 };
        let Some(place) = pin.subscription(link) else { return 0 };
        let (subscription, link) = (&mut pin.subscriptions[place], &mut self.links[link]);
        let left = subscription.left(pin.records.bytes);
        let may_send = is_turn || subscription.owed && !link.is_congested && left <= MAX_PIECE_BYTES as u64;
        let has_records =
            may_send && std::mem::take(&mut subscription.queued) && subscription.caught_up != pin.records.version;
        if !std::mem::take(&mut subscription.owed) && !has_records {
            return 0;
        }
        let mut draft = Draft::default();
        if has_records {
            let Self { pool, templates, sources, judge, piece_buffers, settings, now, .. } = self;
            draft.piece.records = piece_buffers
                .take(pin.records.bytes.saturating_sub(subscription.read).min(MAX_PIECE_BYTES as u64) as usize);
            let reading =
                Reading { pool, templates, sources, judge, link, host: &settings.name, now: *now, backlog_ms };
            reading.fill(&mut draft, pin, place);
        }
        let Draft { piece, size, learnt, age_ms, mut newest_at_ms, is_repeat } = draft;
        let subscription = &mut pin.subscriptions[place];
        subscription.sent += size as u64;
        if size > 0 && self.visits.is_running(pin.trace) {
            subscription.note_piece_end();
        }
        let more = subscription.caught_up != pin.records.version;
        if more && !awaits_rules && subscription.enqueue() {
            link.turns[pin.rank as usize].push_back(hash);
        }
        if more && has_records && (left > LARGE_PIECE_BYTES || subscription.sent >= subscription.allowed) {
            let wait_ms = if left > LARGE_PIECE_BYTES { LARGE_ROUND_TRIP_MS } else { ROUND_TRIP_MS };
            link.streaming_until_ms = link.streaming_until_ms.max(self.now.ms + wait_ms);
        }
        age_ms.into_iter().for_each(|age_ms| pin.raise_age(age_ms, self.now.ms));
        if more {
            pin.read_up(&mut self.pool, self.now);
        } else {
            pin.drop_idle_redactor();
        }
        if let Some(ended_ms) = newest_at_ms.and_then(|ms| {
            let is_part = pin.subscriptions[place].sent > size as u64 || more;
            match is_part && !self.visits.is_running(pin.trace) {
                true => visits_of_part_ended_by(&piece, pin, &mut self.pool, self.now, ms),
                false => self.now.visits_ended_by(parsed(&piece.records), ms),
            }
        }) {
            newest_at_ms = newest_at_ms.min(Some(ended_ms));
        }
        let began_at_ms = pin.learnt.began_at_ms;
        let (subscription, work) = (&mut pin.subscriptions[place], PIECE_WORK + size + learnt);
        let crumbs_sent = std::mem::replace(&mut subscription.crumbs_sent, pin.learnt.crumbs.len() as u16);
        (subscription.told_more, subscription.told_evicted) = (more, pin.records.evicted);
        subscription.told_repeat |= is_repeat;
        self.reports.sent_bytes += size as u64;
        link.out.push(ToCoordinator::Piece(Piece {
            ticket: subscription.ticket,
            asks: subscription.asks,
            left: if more { subscription.left(pin.records.bytes).max(1) } else { 0 },
            crumbs: if more { pin.learnt.crumbs[crumbs_sent.into()..].to_vec() } else { Vec::new() },
            links: pin
                .linked
                .as_ref()
                .filter(|_| !more && !pin.follows_links())
                .map_or_else(Vec::new, |it| it.unfollowed()),
            began_at_ms,
            newest_at_ms,
            evicted: pin.records.evicted,
            evicted_as_stored: pin.records.evicted_as_stored,
            is_stored,
            is_repeat,
            ..piece
        }));
        self.links.tell_spares(pin);
        self.follow_links(hash);
        work
    }
}

/// The first pin of the highest rank.
fn take_next(by_rank: &mut [VecDeque<u64>]) -> Option<u64> {
    by_rank.iter_mut().rev().find_map(VecDeque::pop_front)
}

fn parsed(bytes: &[u8]) -> impl Iterator<Item = Record<'_>> {
    records(bytes).flatten().map(|(record, _)| record)
}

/// As [`Now::visits_ended_by`], for a piece whose Begins or Ends are in the pin's other pieces. A large pin is not read again.
fn visits_of_part_ended_by(piece: &Piece, pin: &Pin, pool: &mut Pool, now: Now, came_by_ms: u64) -> Option<u64> {
    const MOST_PARTS: usize = 16;
    let parts = Some(&pin.records.parts).filter(|parts| parts.len() <= MOST_PARTS)?;
    let (mut begins, mut ends) = (Vec::new(), Vec::new());
    for extent in parts.iter().filter_map(|part| part.extent) {
        let stream = pool.log.is_structural(extent).then(|| pool.log.read(&pool.memory, extent, pin.trace));
        for (record, bytes) in stream.into_iter().flatten() {
            match record.body {
                Body::Begin { .. } => begins.extend(bytes),
                Body::End { .. } => ends.extend(bytes),
                _ => {}
            }
        }
    }
    let between = parsed(&piece.records).filter(|record| !matches!(record.body, Body::Begin { .. } | Body::End { .. }));
    now.visits_ended_by(parsed(&begins).chain(between).chain(parsed(&ends)), came_by_ms)
}
