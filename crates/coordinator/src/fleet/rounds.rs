//! The log of roll calls. Each round puts a batch of traces to every host, and each host has a cursor in the log.
//!
//! The log is also the watch for late work. A host that was away gets the rounds that it missed, and a new pool gets
//! those of the last horizon, newest first. Each then pins what it holds of them, and watches the rest. One that
//! cannot gets [looks](super::looks). If this coordinator dies, [another](super::inherited) does the same from the store.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use backtrail_model::ruling::Decree;
use backtrail_model::{Class, Fingerprint, Rank, Ticket, TraceId};
use backtrail_proof::{Answer, MOST_LISTED, RollCall as Tally};
use backtrail_wire::fingerprints::Fingerprints;
use backtrail_wire::link::{Cursor, HOLD_MS, RollAnswer, RollCall, ToAgent};

use super::closing::{Alert, Standing};
use super::host::SentRound;
use super::repeats::RecentRounds;
use super::unkept::TIME_TO_ANSWER;
use super::{Fleet, Host, PROMPT, RemoteClock};
use crate::ids::HostIndex;
use crate::rulings::{Batch, Heard, Rulings};
use crate::settings::Settings;
use crate::snapshot::{Log, Private};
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
const MOST_LOGGED_BYTES: usize = 300 * 25_000 * (Fingerprint::BYTES + size_of::<Option<TraceId>>());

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
    /// When the watch of its first trace began. That is earlier only if it has traces that it does not ask about.
    pub(super) watched_since: Instant,
    call: RollCall,
    /// Those of the traces asked about, in order, until no seal can be waiting for the round.
    tickets: Vec<Ticket>,
    /// In the same order, and then those that are only watched, for as long as the round is kept.
    pub(super) traces: Vec<Option<TraceId>>,
    /// The fingerprints of those that are only watched. A look asks about them too, before the rest.
    pub(super) unasked: Fingerprints,
    /// For each standing trace, the round that named it. Kept as long as the tickets.
    named_in: Vec<u64>,
    /// From the first of those rounds to the last.
    pub(super) stands_on: Option<RangeInclusive<u64>>,
    /// The later rounds in which its traces have stood.
    pub(super) closed_by: Vec<u64>,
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

    /// Whether a seal may rest on it without the answers that it lacks, so that a ruling may need those.
    pub(crate) fn may_be_sealed_on(&self, now: Instant) -> bool {
        self.tally.is_some() && (self.is_settled || now - self.asked_at >= PROMPT)
    }

    /// Whether the answers that it lacks are probably held up by this coordinator's overload. A few hosts that send nothing are
    /// to blame themselves, and delay no seal.
    pub(crate) fn is_held_up_here(&self, fleet: &Fleet, now: Instant) -> bool {
        let mut awaited = self.tally.iter().flat_map(|tally| tally.awaited()).filter_map(|id| fleet.get(id));
        fleet.is_overloaded()
            && (!self.awaits_few() || (now < fleet.given_up_at(self.asked_at) && awaited.any(|it| it.is_heard(now))))
    }

    pub(super) fn fingerprint_bytes(&self) -> usize {
        self.call.asked.iter().chain(&self.call.held).chain([&self.unasked]).map(Fingerprints::size).sum()
    }

    /// In the order of the tickets. Each is sorted.
    fn batches(&self) -> impl Iterator<Item = &Fingerprints> {
        self.call.asked.iter().chain(&self.call.standing)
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

    /// Each trace whose watch the round keeps.
    pub(super) fn watched(&self) -> impl Iterator<Item = (Fingerprint, TraceId)> {
        let batches = self.batches().chain([&self.unasked]);
        let all = batches.flat_map(Fingerprints::to_vec).zip(&self.traces);
        all.filter_map(|(fingerprint, &trace)| Some((fingerprint, trace?)))
    }

    /// Turns a place in a first call, or in a look, into one among the tickets and traces.
    fn place(&self, place: u32, is_look: bool) -> usize {
        let unasked = if is_look { self.unasked.len() } else { 0 };
        (place as usize).checked_sub(unasked).unwrap_or(self.traces.len() - unasked + place as usize)
    }

    fn bytes(&self) -> usize {
        self.fingerprint_bytes() + self.standing_bytes() + size_of_val(&self.traces[..])
    }
}

/// When the first of the traces that the next round only watches was sealed, those traces, and their fingerprints.
type Unasked = (Instant, Vec<TraceId>, Vec<Fingerprint>);

#[derive(Clone, Debug, Default)]
pub(crate) struct Rounds {
    /// This process, by which a host's cursor names the log.
    pub(super) sealer: u64,
    /// The number of the first of `log`. The round being filled follows the last.
    pub(super) first: u64,
    pub(super) log: Log<Round>,
    bytes: usize,
    /// The rounds before these numbers have given up their tallies, and have settled.
    tallied_from: u64,
    unsettled_from: u64,
    /// The watch of the rounds before this number has ended.
    pub(super) watched_from: u64,
    /// Each host has answered for the watch of the rounds before this number, or has had its gap.
    pub(super) awaited_from: u64,
    pub(super) next_look_at: Instant,
    pub rulings: Private<Rulings>,
    recent: Private<RecentRounds>,
    filling: Private<Vec<Entrant>>,
    unasked: Private<Option<Unasked>>,
    next_at: Instant,
    /// Hosts that hold a trace of a round, for the caller to take.
    pub hits: Vec<Hit>,
    /// Likewise, the traces that a host has evicted or left with, where no collection may be waiting to hear of it.
    pub evicted: Vec<TraceId>,
}

impl Rounds {
    pub(crate) fn new(&Settings { sealer, .. }: &Settings) -> Self {
        Self { sealer, rulings: Rulings::new(sealer).into(), ..Self::default() }
    }

    /// The next decree for the store, if one is due. No job that has yet to end began before `lent_since`.
    pub(crate) fn rule(
        &mut self,
        fleet: &Fleet,
        lent_since: Instant,
        store_clock: RemoteClock,
        now: Instant,
    ) -> Option<Arc<Decree>> {
        self.rulings.tick(fleet, (self.first, lent_since), store_clock, now)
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
        let (since, traces, fingerprints) = self.unasked.get_or_insert((sealed_at, Vec::new(), Vec::new()));
        *since = sealed_at.min(*since);
        traces.push(trace);
        fingerprints.push(fingerprint);
    }

    /// `None` if it is still being filled, or has been forgotten.
    pub(crate) fn get(&self, number: u64) -> Option<&Round> {
        self.log.get(number.checked_sub(self.first)? as usize)
    }

    fn get_mut(&mut self, number: u64) -> Option<&mut Round> {
        self.log.get_mut(number.checked_sub(self.first)? as usize)
    }

    pub(super) fn first_asked_after(&self, time: Instant) -> u64 {
        self.first + self.log.partition_point(|round| round.asked_at <= time) as u64
    }

    pub(super) fn first_watched_after(&self, time: Instant) -> u64 {
        self.first + self.log.iter().rposition(|round| round.watched_since <= time).map_or(0, |last| last as u64 + 1)
    }

    pub(crate) fn interval(fleet: &Fleet) -> Micros {
        halved_to(INTERVALS.1, Micros(fleet.len() as i64 * 100).max(INTERVALS.0)).max(fleet.flush_interval)
    }

    /// Starts the next round if it is due, and adds the traces of rounds that have settled to `woken`.
    pub(crate) fn tick(&mut self, fleet: &mut Fleet, now: Instant, woken: &mut Vec<Ticket>) {
        let is_due = now >= std::mem::replace(&mut self.next_at, next_beat(now, Self::interval(fleet)));
        let has_waited = self.unasked.as_ref().is_some_and(|(since, ..)| now - *since >= EMPTY_ROUND_INTERVAL);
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
        for Entrant { fingerprint, rank, ticket, watched, standing: named } in self.filling.drain(..) {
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
        let (watched_since, only_watched, unasked) = self.unasked.take().unwrap_or((now, Vec::new(), Vec::new()));
        traces.extend(only_watched.into_iter().map(Some));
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
        self.recent.add(call.clone(), now);
        for &named in BTreeSet::from_iter(&named_in) {
            self.get_mut(named).into_iter().for_each(|round| round.closed_by.push(number));
        }
        let round = Round {
            closed_by: Vec::new(),
            asked_at: now,
            watched_since,
            call,
            tickets,
            traces,
            unasked: unasked.into_iter().collect(),
            stands_on: named_in.iter().min().zip(named_in.iter().max()).map(|(&first, &last)| first..=last),
            named_in,
            tally,
            is_settled: false,
            watch: HORIZON,
        };
        self.bytes += round.bytes();
        self.log.push_back(round);
        fleet.indices().into_iter().for_each(|index| _ = fleet[index].rounds_unsent.insert(number));
        self.catch_up_all(fleet, now);
    }

    pub(crate) fn catch_up_all(&mut self, fleet: &mut Fleet, now: Instant) {
        fleet.indices().into_iter().for_each(|index| self.catch_up(fleet, index, now));
    }

    /// A round waits for no host that is silent, or that still owes an overdue round. So a dead or slow host costs
    /// other traces one wait, and not one in every round.
    fn settle(&mut self, fleet: &Fleet, now: Instant, woken: &mut Vec<Ticket>) {
        let overdue_until = self.first + self.log.partition_point(|it| fleet.is_overdue(it.asked_at, now)) as u64;
        let has_tally = |&number: &u64| self.get(number).is_some_and(|round| round.tally.is_some());
        let last_overdue = (self.tallied_from..overdue_until).rfind(has_tally);
        for number in self.unsettled_from..self.next_number() {
            let Some(round) = self.get(number).filter(|round| !round.is_settled) else { continue };
            let overdue = last_overdue.and_then(|number| self.get(number)?.tally.as_deref());
            let is_given_up = |id| {
                overdue.is_some_and(|tally| tally.awaits(id))
                    || fleet.get(id).is_none_or(|host| fleet.holds_up_no_round(host, now))
            };
            if number < overdue_until || round.tally.as_ref().is_none_or(|tally| tally.awaited().all(is_given_up)) {
                woken.extend(&round.tickets);
                self.get_mut(number).expect("it was just read").is_settled = true;
            }
        }
        while self.get(self.unsettled_from).is_some_and(|round| round.is_settled) {
            self.unsettled_from += 1;
        }
    }

    /// Drops what no trace and no host can need any more. No job that has yet to end began before `lent_since`.
    pub(crate) fn trim(&mut self, fleet: &mut Fleet, lent_since: Instant, now: Instant) {
        // A settling trace needs the tally of the round that named it, though its closing round is late. With a slow
        // commit this stays under the half minute after which hosts give up late work that no revision claims.
        let kept_for = if fleet.is_storm() { DELIVERY * 3 / 2 } else { DELIVERY };
        while let Some(round) = self.get_mut(self.tallied_from)
            && round.is_settled
            && now.min(lent_since) - round.asked_at > kept_for.max(2 * (fleet.overdue_at(now) - now))
        {
            (round.tally, round.tickets, round.named_in) = Default::default();
            self.tallied_from += 1;
        }
        for host in fleet.hosts.iter_mut().filter(|host| host.duty() != host.watching.duty) {
            self.review_duty(host);
        }
        self.end_watches(fleet, now);
        self.look_again(fleet, now);
        if self.awaits_late_work(fleet, now) {
            // This brings an empty round.
            self.unasked.get_or_insert((now, Vec::new(), Vec::new()));
        }
        let oldest = |host: &Host| {
            let unanswered = host.link.iter().flat_map(|link| &link.rounds).map(|sent| sent.number);
            let owed = unanswered.chain(host.rounds_unsent.first().copied()).chain(host.watching.oldest_round());
            owed.chain(host.watching.unstored_from).min()
        };
        let cursors = fleet.iter().filter_map(|(_, host)| oldest(host));
        let needed_from = cursors.fold(self.watched_from, u64::min);
        self.give_up_before(self.first_asked_after(now - WATCH - TIME_TO_ANSWER), fleet, now);
        while let Some(round) = self.log.get(0)
            && self.first < self.tallied_from
            && (self.bytes > MOST_LOGGED_BYTES || self.first < needed_from)
        {
            self.bytes -= round.bytes();
            if needed_from <= self.first {
                self.give_up_before(self.first + 1, fleet, now);
            }
            self.log.pop_front();
            self.first += 1;
        }
        if needed_from < self.first {
            for host in &mut fleet.hosts {
                host.rounds_unsent = host.rounds_unsent.split_off(&self.first);
                host.watching.forget_before(self.first);
            }
        }
    }

    /// A new pool has heard of no trace, and its rings may hold records from before it was made. So it gets every round
    /// that is still watched, and every round for which the last pool was owed a look.
    pub(super) fn rewind(&mut self, host: &mut Host, now: Instant) {
        host.rounds_unsent.extend(self.unvouched(host));
        host.watching = Default::default();
        (host.watching.unawaited_until, host.met_at) = (self.next_number(), Some(now));
    }

    /// Sends a host the rounds that it has not had, or answers them for one that has left.
    pub(crate) fn catch_up(&mut self, fleet: &mut Fleet, index: HostIndex, now: Instant) {
        if fleet[index].departure.is_some() {
            // Until the roster has been read again, it may have come back.
            if fleet.stalled_at.is_none() {
                self.answer_in_absence(fleet, index);
            }
            return;
        }
        let Some(link) = &fleet[index].link else { return };
        let mut unanswered: usize = link.rounds.iter().map(|sent| sent.bytes).sum();
        while unanswered < MOST_BYTES_UNANSWERED {
            let host = &mut fleet[index];
            let first_call = host.rounds_unsent.pop_last();
            // Looks leave room for the next round, which seals wait for.
            let has_room_to_look = unanswered < MOST_BYTES_UNANSWERED / 2;
            let look = || has_room_to_look.then(|| host.watching.looks_unsent.pop_first()).flatten();
            let Some(number) = first_call.or_else(look) else { break };
            host.watching.looks_unsent.remove(&number);
            let Some(round) = self.get(number) else { continue };
            let next = host.rounds_unsent.first().copied().unwrap_or(self.next_number());
            let look_since = first_call.is_none().then(|| host.watching.look_since(number, round));
            let mut call = Box::new(RollCall {
                is_last_look: number < self.watched_from,
                since_ms: look_since.map_or(0, |since| host.clock.remote_us(since, now) / 1000),
                pace: None,
                ..round.call.clone()
            });
            if now - round.asked_at > millis(HOLD_MS) / 3 || look_since.is_some() {
                // They have been renewed since, if they still wait.
                call.held = Default::default();
            }
            if look_since.is_some() && !round.unasked.is_empty() {
                call.asked[0] = [&round.unasked, &call.asked[0]].into_iter().flat_map(Fingerprints::to_vec).collect();
            }
            let standing = look_since.map_or_else(|| self.standing_for(host, number, now), |_| Standing::LeftOut);
            call.cursor = Some(Cursor { sealer: self.sealer, next, noted_until_ms: None });
            let mut bytes = ROUND_BYTES + round.fingerprint_bytes();
            match standing {
                Standing::Sent => bytes += round.standing_bytes(),
                Standing::Covered | Standing::LeftOut => call.standing = Default::default(),
            }
            let sent = SentRound { number, bytes, at: now, look_since, standing };
            unanswered += sent.bytes;
            if let Some(link) = &mut host.link {
                link.rounds.push_back(sent);
                self.recent.get(number).into_iter().for_each(|round| link.abridger.abridge(&mut call, round));
            }
            fleet.send(index, ToAgent::RollCall(call));
        }
    }

    fn answer_in_absence(&mut self, fleet: &mut Fleet, index: HostIndex) {
        let host = &mut fleet[index];
        self.review_duty(host);
        let unanswered = host.link.iter_mut().flat_map(|link| link.rounds.drain(..)).map(|sent| sent.number);
        let numbers: Vec<u64> = unanswered.chain(std::mem::take(&mut host.rounds_unsent)).collect();
        let Some(departure) = &host.departure else { return };
        for place in numbers.into_iter().filter_map(|number| number.checked_sub(self.first)) {
            let Some(Round { call, tickets, tally: Some(tally), .. }) = self.log.get_mut(place as usize) else {
                continue;
            };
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

    pub(crate) fn take_answer(&mut self, fleet: &mut Fleet, index: HostIndex, answer: &RollAnswer, now: Instant) {
        let host = &mut fleet[index];
        let Some(link) = &mut host.link else { return };
        let Some(sent) = link.rounds.pop_front_if(|sent| sent.number == answer.round) else { return };
        link.alerts.take(answer, sent, now);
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
                    let ticket = *round.tickets.get(round.place(*place, is_look))?;
                    Some(Hit { host: index, epoch_tag, ticket, is_stored, is_unpinned: unpinned.contains(place) })
                }));
            }
            let evicted = answer.evicted.iter().filter(|_| round.is_settled);
            self.evicted.extend(evicted.filter_map(|&place| *round.traces.get(round.place(place, is_look))?));
            if answer.watch_ms > 0 {
                round.watch = round.watch.min(millis(answer.watch_ms));
            }
            if let Some(tally) = &mut round.tally {
                let has_nothing_new = sent.standing == Standing::Covered && hits.len() == answer.hits.len();
                tally.hear(host.id, Answer { has_nothing_new, ..host.answer(answer.losses, now) });
            }
            if !is_look && (round.may_be_sealed_on(now) || self.rulings.awaits(host.id, answer.round)) {
                let held = hits.iter().chain(&answer.stored).filter_map(|&place| *round.traces.get(place as usize)?);
                let heard = Heard {
                    host: host.id,
                    batch: Batch { sealer: self.sealer, number: answer.round, asked_at: round.asked_at },
                    answer: host.answer(answer.losses, now),
                    has_alerted_all: sent.standing == Standing::Covered && host.has_true_answers(),
                    at: now,
                };
                self.rulings.note_answer(heard, held);
            }
        }
        self.catch_up(fleet, index, now);
    }
}
