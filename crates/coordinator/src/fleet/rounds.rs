//! The log of roll calls. Each round puts a batch of traces to every host, and each host has a cursor in the log.
//!
//! The log also tells hosts what to watch for late work. A host that was away gets the rounds that it missed, and a new pool gets
//! those of the last horizon, newest first. Each then pins what it holds of them, and watches the rest. A
//! [watcher](super::watcher) sees to it that each does.

use std::collections::{BTreeSet, VecDeque};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use backtrail_model::ruling::Decree;
use backtrail_model::{Class, Fingerprint, Rank, Ticket, TraceId};
use backtrail_proof::{Answer, MOST_LISTED, RollCall as Tally};
use backtrail_wire::fingerprints::Fingerprints;
use backtrail_wire::link::{Cursor, HOLD_MS, Pace, RollAnswer, RollCall, ToAgent};

use super::closing::{Alert, Standing};
use super::host::SentRound;
use super::repeats::RecentRounds;
use super::watcher::{Filing, TIME_TO_VOUCH, Watch, Watcher};
use super::{Fleet, Host, RemoteClock};
use crate::ids::HostIndex;
use crate::notes::{Candidate, Notebook};
use crate::rulings::{Batch, Rulings};
use crate::settings::Settings;
use crate::snapshot::{Cow, Private};
use crate::time::{DELIVERY, HORIZON, Instant, LONGEST_ROUND_INTERVAL, Micros, WATCH, halved_to, millis, next_beat};

/// A round costs a round trip to every host, so the interval grows by 100 µs a host, between these bounds. Rounds
/// that are more frequent than frames would only travel together.
const INTERVALS: (Micros, Micros) = (millis(10), LONGEST_ROUND_INTERVAL);
/// No seal waits for a round that asks about nothing. It only has each host tell of its losses.
const EMPTY_ROUND_INTERVAL: Micros = millis(1000);
/// A host gets no further round while this much is unanswered, so that a replay leaves room for asks.
const MOST_BYTES_UNANSWERED: usize = 1 << 20;
/// What a round counts for besides its fingerprints: about an agent's work to answer an empty one.
pub(super) const ROUND_BYTES: usize = 4 << 10;
/// Five minutes, the time for which a silent host's rounds are kept, of a third of a storm.
const MOST_LOGGED_BYTES: usize = 300 * 25_000 * (2 * Fingerprint::BYTES + 2 * size_of::<TraceId>() + 1);

/// A trace for the next round. With a ticket it is asked about, and without one it is only held.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Entrant {
    pub fingerprint: Fingerprint,
    pub rank: Rank,
    pub ticket: Option<Ticket>,
    /// To be judged again if a host loses work during the watch. `None` where the trace is only being judged again, or
    /// each such revision would start a watch that could cause the next.
    pub watched: Option<TraceId>,
    /// The earlier round that named it, where this one only [closes](super::closing) that.
    pub standing: Option<u64>,
    /// No host can have had a record of it before then. With this, [notes](crate::notes) can tell which hosts to ask.
    pub unborn_at: Option<Instant>,
}

impl Entrant {
    /// `None` unless the round names the trace.
    fn candidate(&self) -> Option<Candidate> {
        let (class, dated) = (self.rank.class(), self.watched.zip(self.unborn_at));
        (self.ticket.is_some() && self.standing.is_none()).then_some(Candidate {
            fingerprint: self.fingerprint,
            class,
            dated,
        })
    }
}

/// A pool's word that it holds a trace of a round.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Hit {
    pub host: HostIndex,
    pub epoch_tag: u32,
    pub ticket: Ticket,
    /// The pool was told that a revision has all that it holds.
    pub is_stored: bool,
    /// The pool could not pin the trace, and may forget it.
    pub is_unpinned: bool,
}

#[derive(Clone, Debug)]
pub(crate) struct Round {
    pub asked_at: Instant,
    call: RollCall,
    /// Those of the traces asked about, in order, until no seal can be waiting for the round.
    tickets: Vec<Ticket>,
    /// In the same order, for as long as the round is kept.
    traces: Vec<Option<TraceId>>,
    /// For each standing trace, the round that named it. Kept as long as the tickets.
    named_in: Vec<u64>,
    /// From the first of those rounds to the last.
    pub(super) stands_on: Option<RangeInclusive<u64>>,
    /// Kept as long as the tickets. A round that was called without the roster has none.
    pub tally: Option<Box<Tally>>,
    /// Every host has answered, or is not worth waiting for.
    pub is_settled: bool,
    /// The shortest horizon of a host that has answered.
    pub watch: Micros,
}

impl Round {
    /// Whether a seal can name each host that has yet to answer. No ruling lifts the gap that stands for more.
    pub(crate) fn awaits_few(&self) -> bool {
        self.tally.as_ref().is_some_and(|tally| tally.awaited().len() <= MOST_LISTED)
    }

    /// Whether the answers that it lacks are probably held up by this coordinator's overload. A few hosts that send nothing are
    /// to blame themselves, and delay no seal.
    pub(crate) fn is_held_up_here(&self, fleet: &Fleet, now: Instant) -> bool {
        let mut awaited = self.tally.iter().flat_map(|tally| tally.awaited()).filter_map(|id| fleet.get(id));
        fleet.is_overloaded()
            && (!self.awaits_few() || (now < fleet.given_up_at(self.asked_at) && awaited.any(|it| it.is_heard(now))))
    }

    pub(super) fn fingerprint_bytes(&self) -> usize {
        self.call.asked.iter().chain(&self.call.held).map(Fingerprints::size).sum()
    }

    fn standing_bytes(&self) -> usize {
        self.call.standing.iter().map(Fingerprints::size).sum()
    }

    /// The places of the standing traces for which an alert is a hit.
    fn alerted(&self, alert: Alert) -> impl Iterator<Item = u32> {
        let (asked, mut before) = (self.call.asked.iter().map(Fingerprints::len).sum::<usize>(), 0);
        let places = self.call.standing.iter().flat_map(move |batch| {
            let (found, first) = (batch.places_of(alert.fingerprint), before);
            before += batch.len();
            first + found.start..first + found.end
        });
        let is_news = move |&place: &usize| self.named_in.get(place).is_none_or(|&named| named <= alert.after_round);
        places.filter(is_news).map(move |place| (asked + place) as u32)
    }

    fn bytes(&self) -> usize {
        let watched = self.traces.len() * (Fingerprint::BYTES + size_of::<TraceId>());
        self.fingerprint_bytes() + self.standing_bytes() + size_of_val(&self.traces[..]) + watched
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Rounds {
    /// This process, by which a host's cursor names the log.
    pub(super) sealer: u64,
    /// The number of the first of `log`. The round being filled follows the last.
    pub(super) first: u64,
    pub(super) log: VecDeque<Cow<Round>>,
    bytes: usize,
    /// The rounds before these numbers have given up their tallies, and have settled.
    tallied_from: u64,
    unsettled_from: u64,
    /// The watch of the rounds before this number has ended.
    pub(super) watched_from: u64,
    pub watcher: Private<Watcher>,
    pub(super) pace: Option<Pace>,
    pub rulings: Private<Rulings>,
    pub notebook: Private<Notebook>,
    /// Hosts are asked for the notes of some slot.
    pub(super) is_following: bool,
    recent: Private<RecentRounds>,
    filling: Private<Vec<Entrant>>,
    /// The traces that the next round only watches. It begins when the first of them was sealed.
    unasked: Private<Option<Watch>>,
    next_at: Instant,
    /// Hosts that hold a trace of a round, for the caller to take.
    pub hits: Vec<Hit>,
    /// Likewise, the traces that a host has evicted or left with, where no collection may be waiting to hear of it.
    pub evicted: Vec<TraceId>,
}

impl Rounds {
    pub(crate) fn new(&Settings { sealer, .. }: &Settings) -> Self {
        let watcher = Watcher::new(RollCall::INHERITED + (1 << 40)).into();
        Self { sealer, watcher, rulings: Rulings::new(sealer).into(), ..Self::default() }
    }

    /// The next decree for the store, if one is due.
    pub(crate) fn rule(&mut self, fleet: &Fleet, store_clock: RemoteClock, now: Instant) -> Option<Arc<Decree>> {
        self.rulings.tick(fleet, self.first, store_clock, now)
    }

    pub(crate) fn next_number(&self) -> u64 {
        self.first + self.log.len() as u64
    }

    pub(crate) fn watched(&self) -> Range<u64> {
        self.watched_from.max(self.first)..self.next_number()
    }

    pub(crate) fn enter(&mut self, entrant: Entrant) {
        self.filling.push(entrant);
    }

    pub(crate) fn watch(&mut self, trace: TraceId, fingerprint: Fingerprint, sealed_at: Instant) {
        let watch = self.unasked_watch(sealed_at);
        watch.during.start = sealed_at.min(watch.during.start);
        watch.add(trace, fingerprint, Class::Slow);
    }

    fn unasked_watch(&mut self, since: Instant) -> &mut Watch {
        self.unasked.get_or_insert(Watch { during: since..since, ..Watch::default() })
    }

    /// `None` if it is still being filled, or has been forgotten.
    pub(crate) fn get(&self, number: u64) -> Option<&Round> {
        Some(self.log.get(number.checked_sub(self.first)? as usize)?)
    }

    fn get_mut(&mut self, number: u64) -> Option<&mut Round> {
        Some(self.log.get_mut(number.checked_sub(self.first)? as usize)?)
    }

    pub(super) fn first_asked_after(&self, time: Instant) -> u64 {
        self.first + self.log.partition_point(|round| round.asked_at <= time) as u64
    }

    pub(crate) fn interval(fleet: &Fleet) -> Micros {
        halved_to(INTERVALS.1, Micros(fleet.len() as i64 * 100).max(INTERVALS.0)).max(fleet.flush_interval)
    }

    /// Starts the next round if it is due, and adds the traces of rounds that have settled to `woken`.
    pub(crate) fn tick(&mut self, fleet: &mut Fleet, now: Instant, woken: &mut Vec<Ticket>) {
        let is_due = now >= std::mem::replace(&mut self.next_at, next_beat(now, Self::interval(fleet)));
        let has_waited = self.unasked.as_ref().is_some_and(|watch| now - watch.during.start >= EMPTY_ROUND_INTERVAL);
        if is_due && (has_waited || !self.filling.is_empty()) {
            self.start(fleet, now);
        }
        self.settle(fleet, now, woken);
    }

    fn start(&mut self, fleet: &mut Fleet, now: Instant) {
        let (number, mut tickets, mut traces) = (self.next_number(), Vec::new(), Vec::new());
        let (mut asked, mut held): ([Vec<_>; Class::ALL.len()], [Vec<_>; Rank::ALL.len()]) = Default::default();
        let (mut standing, mut named_in): ([Vec<_>; Class::ALL.len()], Vec<u64>) = Default::default();
        self.filling.sort_unstable_by_key(|it| (it.standing.is_some(), it.rank.class(), it.fingerprint));
        self.notebook.narrow(number, &Vec::from_iter(self.filling.iter().filter_map(Entrant::candidate)), now);
        let (sealer, during) = (self.sealer, now..now + WATCH);
        let mut watch = Watch { sealer, round: number, during, filing: Filing::Batch(number), ..Watch::default() };
        for Entrant { fingerprint, rank, ticket, watched, standing: named, .. } in self.filling.drain(..) {
            match (ticket.and(watched), named) {
                (Some(trace), None) => watch.add(trace, fingerprint, rank.class()),
                (Some(trace), Some(_)) => watch.standing.push(trace),
                (None, _) => {}
            }
            let batch = match (ticket, named) {
                (Some(_), None) => &mut asked[rank.class() as usize],
                (Some(_), Some(_)) => &mut standing[rank.class() as usize],
                (None, _) => &mut held[rank as usize],
            };
            batch.push(fingerprint);
            named_in.extend(ticket.and(named));
            tickets.extend(ticket);
            traces.extend(ticket.map(|_| watched));
        }
        if let Some(unasked) = self.unasked.take().filter(|unasked| unasked.traces().next().is_some()) {
            self.watcher.push(Watch { sealer, round: number, during: unasked.during.start..now + WATCH, ..unasked });
        }
        if !tickets.is_empty() {
            let place = self.watcher.push(watch);
            for named in Vec::from_iter(BTreeSet::from_iter(&named_in).into_iter().filter_map(|&it| self.watch_of(it)))
            {
                self.watcher.get_mut(named).into_iter().for_each(|named| named.closed_by.push(place));
            }
        }
        traces.shrink_to_fit();
        let has_tally = fleet.has_roster() && !tickets.is_empty();
        let tally = has_tally.then(|| Box::new(Tally::new(now, fleet.iter().map(|(_, host)| host.id))));
        let call = RollCall {
            round: number,
            asked: asked.map(|batch| Fingerprints::packed(&batch)),
            // These are seldom sent, and are searched for each alert.
            standing: standing.map(Fingerprints::from_iter),
            held: held.map(|batch| Fingerprints::packed(&batch)),
            ..RollCall::default()
        };
        let asked = self.notebook.sheet(number).map_or(&call.asked, |sheet| &sheet.broad).clone();
        self.recent.add(RollCall { asked, ..call.clone() }, now);
        let round = Round {
            asked_at: now,
            call,
            tickets,
            traces,
            stands_on: named_in.iter().min().zip(named_in.iter().max()).map(|(&first, &last)| first..=last),
            named_in,
            tally,
            is_settled: false,
            watch: HORIZON,
        };
        self.bytes += round.bytes();
        self.log.push_back(round.into());
        fleet.indices().into_iter().for_each(|index| _ = fleet[index].rounds_unsent.insert(number));
        self.catch_up_all(fleet, now);
    }

    pub(crate) fn catch_up_all(&mut self, fleet: &mut Fleet, now: Instant) {
        fleet.indices().into_iter().for_each(|index| self.catch_up(fleet, index, now));
    }

    /// A round waits for no host that is silent, or that still owes an overdue round. So a dead or slow host costs
    /// other traces one wait, and not one in every round.
    fn settle(&mut self, fleet: &Fleet, now: Instant, woken: &mut Vec<Ticket>) {
        for number in self.unsettled_from..self.next_number() {
            let Some(round) = self.get(number).filter(|round| !round.is_settled) else { continue };
            let recent = self.log.iter().rev().take((self.next_number() - self.tallied_from) as usize);
            let mut overdue = recent.filter(|round| fleet.is_overdue(round.asked_at, now));
            let overdue = overdue.find_map(|round| round.tally.as_deref());
            let is_given_up = |id| {
                overdue.is_some_and(|tally| tally.awaits(id))
                    || fleet.get(id).is_none_or(|host| fleet.holds_up_no_round(host, now))
            };
            if fleet.is_overdue(round.asked_at, now)
                || round.tally.as_ref().is_none_or(|tally| tally.awaited().all(is_given_up))
            {
                woken.extend(&round.tickets);
                self.log[(number - self.first) as usize].is_settled = true;
            }
        }
        while self.get(self.unsettled_from).is_some_and(|round| round.is_settled) {
            self.unsettled_from += 1;
        }
    }

    /// Drops what no trace and no host can need any more.
    pub(crate) fn trim(&mut self, fleet: &mut Fleet, now: Instant) {
        // A settling trace needs the tally of the round that named it, though its closing round is late. With a slow
        // commit this stays under the half minute after which hosts give up late work that no revision claims.
        let kept_for = if fleet.is_storm() { DELIVERY * 3 / 2 } else { DELIVERY };
        while let Some(round) = self.get_mut(self.tallied_from)
            && round.is_settled
            && now - round.asked_at > kept_for.max(2 * (fleet.overdue_at(now) - now))
        {
            (round.tally, round.tickets, round.named_in) = Default::default();
            self.tallied_from += 1;
        }
        self.watched_from = self.first_asked_after(now - WATCH - TIME_TO_VOUCH);
        self.keep_watches(fleet, now);
        if self.awaits_late_work(fleet, now) {
            // This brings an empty round.
            self.unasked_watch(now);
        }
        let oldest = |host: &Host| {
            let unanswered = host.link.iter().flat_map(|link| &link.rounds).map(|sent| sent.number);
            unanswered.chain(host.rounds_unsent.first().copied()).chain(host.watching.proxy.rounds().next()).min()
        };
        let cursors = fleet.iter().filter_map(|(_, host)| oldest(host));
        let needed_from = cursors.chain(self.watcher.first_open().map(|it| it.round)).fold(self.watched_from, u64::min);
        while let Some(round) = self.log.front()
            && self.first < self.tallied_from
            && (self.bytes > MOST_LOGGED_BYTES || self.first < needed_from)
        {
            self.bytes -= round.bytes();
            self.log.pop_front();
            self.first += 1;
        }
        self.drop_watches(fleet, now);
        if needed_from < self.first {
            for host in &mut fleet.hosts {
                host.rounds_unsent = host.rounds_unsent.split_off(&self.first);
                host.watching.forget_before(self.first);
            }
        }
    }

    /// Sends a host the rounds that it has not had, or answers them for one that has left.
    pub(crate) fn catch_up(&mut self, fleet: &mut Fleet, index: HostIndex, now: Instant) {
        if fleet[index].departure.is_some() {
            // Until the roster has been read again, it may have come back.
            if fleet.stalled_at.is_none() {
                self.answer_in_absence(fleet, index, now);
            }
            return;
        }
        self.follow(fleet, index, now);
        self.look_at_matches(fleet, index, now);
        let Some(link) = &fleet[index].link else { return };
        let mut unanswered: usize = link.rounds.iter().map(|sent| sent.bytes).sum();
        while unanswered < MOST_BYTES_UNANSWERED {
            let host = &mut fleet[index];
            let Some(number) = host.rounds_unsent.pop_last() else { break };
            let Some(round) = self.get(number) else { continue };
            let next = host.rounds_unsent.first().copied().unwrap_or(self.next_number());
            let is_last_look = number < self.watched_from;
            let mut call = Box::new(RollCall { is_last_look, pace: self.pace, ..round.call.clone() });
            if now - round.asked_at > millis(HOLD_MS) / 3 {
                // They have been renewed since, if they still wait.
                call.held = Default::default();
            }
            let standing = self.standing_for(host, number, now);
            let scope = self.narrow((index, host), &mut call, now);
            let noted_until_ms = host.noted_until().map(|until| host.clock.remote_us(until, now) / 1000);
            call.cursor = Some(Cursor { sealer: self.sealer, next, noted_until_ms });
            let mut bytes = ROUND_BYTES + round.fingerprint_bytes();
            match standing {
                Standing::Sent => bytes += round.standing_bytes(),
                Standing::Covered | Standing::LeftOut => call.standing = Default::default(),
            }
            let sent = SentRound { number, bytes, at: now, look_since: None, standing, scope };
            unanswered += sent.bytes;
            if let Some(link) = &mut host.link {
                link.rounds.push_back(sent);
                self.recent.get(number).into_iter().for_each(|round| link.abridger.abridge(&mut call, round));
            }
            fleet.send(index, ToAgent::RollCall(call));
        }
    }

    fn answer_in_absence(&mut self, fleet: &mut Fleet, index: HostIndex, now: Instant) {
        let host = &mut fleet[index];
        self.review_duty(host, now);
        let unanswered = host.link.iter_mut().flat_map(|link| link.rounds.drain(..)).map(|sent| sent.number);
        let numbers: Vec<u64> = unanswered.chain(std::mem::take(&mut host.rounds_unsent)).collect();
        let Some(departure) = &host.departure else { return };
        for place in numbers.into_iter().filter_map(|number| number.checked_sub(self.first)) {
            let Round { call, tickets, tally: Some(tally), .. } = &mut *self.log[place as usize] else { continue };
            if let Some(goodbye) = departure.farewell.as_ref().filter(|goodbye| !goodbye.fingerprints.is_empty()) {
                let batches = call.asked.iter().chain(&call.standing);
                let asked = batches.flat_map(Fingerprints::to_vec).zip(&*tickets);
                let hits = asked.filter(|&(fingerprint, _)| goodbye.lists(fingerprint));
                let epoch_tag = host.info.epoch.tag();
                let hit = |ticket| Hit { host: index, epoch_tag, ticket, is_stored: false, is_unpinned: false };
                self.hits.extend(hits.map(|(_, &ticket)| hit(ticket)));
            }
            tally.hear(host.id, host.answer_in_absence(departure, tally.asked_at()));
        }
    }

    pub(crate) fn take_answer(&mut self, fleet: &mut Fleet, index: HostIndex, answer: &mut RollAnswer, now: Instant) {
        let host = &mut fleet[index];
        let Some(link) = &mut host.link else { return };
        let Some(sent) = link.rounds.pop_front_if(|sent| sent.number == answer.round) else { return };
        link.alerts.take(answer, sent, now);
        self.notebook.count_visits(answer.visits);
        if !self.widen((index, host), sent, answer) {
            host.rounds_unsent.extend(self.get(sent.number).and(Some(sent.number)));
            return self.catch_up(fleet, index, now);
        }
        let mut hits = answer.hits.clone();
        if let Some(round) = self.get(sent.number).filter(|_| sent.standing == Standing::Covered) {
            let alerts =
                round.stands_on.iter().zip(&host.link).flat_map(|(named, link)| link.alerts.after(*named.start()));
            hits.extend(alerts.flat_map(|alert| round.alerted(alert)).collect::<BTreeSet<_>>());
        }
        self.note_watch(host, sent, answer, now);
        if let Some(round) = answer.round.checked_sub(self.first).and_then(|place| self.log.get_mut(place as usize)) {
            let (epoch_tag, is_look) = (host.info.epoch.tag(), sent.look_since.is_some());
            let unpinned = BTreeSet::from_iter(&answer.evicted);
            for (places, is_stored) in [(&hits, false), (&answer.stored, true)] {
                self.hits.extend(places.iter().filter_map(|place| {
                    let ticket = *round.tickets.get(*place as usize)?;
                    Some(Hit { host: index, epoch_tag, ticket, is_stored, is_unpinned: unpinned.contains(place) })
                }));
            }
            let evicted = answer.evicted.iter().filter(|_| round.is_settled);
            self.evicted.extend(evicted.filter_map(|&place| *round.traces.get(place as usize)?));
            if answer.watch_ms > 0 {
                round.watch = round.watch.min(millis(answer.watch_ms));
            }
            if let Some(tally) = &mut round.tally {
                let has_told_all =
                    sent.standing == Standing::Covered && host.watching.proxy.failed_at < sent.at - DELIVERY;
                let has_nothing_new = has_told_all && hits.len() == answer.hits.len();
                tally.hear(host.id, Answer { has_nothing_new, ..host.answer(answer.losses, now) });
            }
            if !is_look && self.rulings.awaits(host.id, answer.round) {
                let places = hits.iter().chain(&answer.stored);
                let held = places.filter_map(|&place| *round.traces.get(place as usize)?).collect();
                let batch = Batch { sealer: self.sealer, number: answer.round, asked_at: round.asked_at };
                self.rulings.note_answer(host.id, batch, host.answer(answer.losses, now), held);
            }
        }
        self.catch_up(fleet, index, now);
    }
}
