//! Roll calls: asking the fleet, a batch of traces at a time, who holds them.
//!
//! Every host gets every round, but only the fingerprints that concern it: those for the whole fleet, and those for
//! the services that it runs. A host says that its services changed before it answers, and is then asked again, so
//! narrowing never depends on a stale registration of a host that answers.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use backtrail_model::{Fingerprint, Ticket, TraceId};
use backtrail_wire::link::ToAgent;
use bytes::Bytes;
use smallvec::SmallVec;

use crate::evidence::ServiceId;
use crate::fleet::{Fleet, HostIndex};
use crate::time::{DEADLINE, PATIENCE_UNNAMED, Time, halved_to, millis, next_beat};

/// Rounds are kept until no collection can still be waiting for them.
const ROUND_LIFE: Time = DEADLINE + millis(3000);
const LONGEST_INTERVAL: Time = millis(200);
/// Below this many traces a second, hosts watch every trace of a round; above it, only those that expect more.
const WATCH_ALL_BELOW_PER_S: i64 = 2000;
/// After this long, a host that answers but lags holds up only the traces that it could have had a part in.
pub(crate) const ROUND_LIMIT: Time = millis(1000);
/// Rounds are held back from a host that has been quiet for this long, so that its queue stays short.
const HOLD_BACK: Time = millis(1000);
/// Fingerprints times hosts in one round, 6 MB, up to which slow walks are put to the fleet.
const SPARE_PROBES: usize = 1_200_000;

/// The hosts that could have received a trace's open calls.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Audience {
    /// Sorted; empty where no edge is open.
    Services(SmallVec<[ServiceId; 4]>),
    Fleet,
}

impl Default for Audience {
    fn default() -> Self {
        Self::Services(SmallVec::new())
    }
}

impl Audience {
    /// Adds the hosts of a service, or with `None` every host.
    pub(crate) fn add(&mut self, service: Option<ServiceId>) {
        match (&mut *self, service) {
            (Self::Services(services), Some(service)) => {
                if let Err(place) = services.binary_search(&service) {
                    services.insert(place, service);
                }
            }
            _ => *self = Self::Fleet,
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        matches!(self, Self::Services(services) if services.is_empty())
    }

    pub(crate) fn includes(&self, fleet: &Fleet, host: HostIndex) -> bool {
        match self {
            // A host that has named no service yet, such as one with a new pool, may be running any.
            Self::Services(_) if fleet[host].services.is_empty() => true,
            Self::Services(services) => services.iter().any(|&service| fleet[host].runs(service)),
            Self::Fleet => true,
        }
    }

    pub(crate) fn export_delay(&self, fleet: &Fleet) -> Time {
        match self {
            Self::Services(services) => services.iter().map(|&id| fleet.export_delay(Some(id))).max().unwrap_or(0),
            Self::Fleet => fleet.export_delay(None),
        }
    }
}

#[derive(Debug, Default)]
struct Section {
    tickets: Vec<(Ticket, TraceId)>,
    fingerprints: Vec<u8>,
}

impl Section {
    fn push(&mut self, ticket: (Ticket, TraceId), fingerprint: Fingerprint) {
        self.tickets.push(ticket);
        fingerprint.append_to(&mut self.fingerprints);
    }
}

#[derive(Debug, Default)]
pub(crate) struct Round {
    pub sent_at: Time,
    members: Vec<Ticket>,
    /// For every host: first the traces that expect more, then the rest.
    watched: Section,
    unwatched: Section,
    shared: Bytes,
    watch_all: bool,
    /// For one service's hosts, which watch them all.
    by_service: BTreeMap<ServiceId, Section>,
    /// The hosts that have not answered, each with the services that it was asked for, if it was asked.
    awaiting: BTreeMap<HostIndex, Option<Arc<[ServiceId]>>>,
    /// Every host has answered or been silent, or the round is past its limit.
    pub is_settled: bool,
    /// Every host has answered, or been silent for longer than a seal waits.
    pub is_final: bool,
}

impl Round {
    pub(crate) fn awaiting(&self) -> impl ExactSizeIterator<Item = HostIndex> + '_ {
        self.awaiting.keys().copied()
    }

    fn sections<'a>(&'a self, services: &'a [ServiceId]) -> impl Iterator<Item = &'a Section> {
        // A host that has named no service yet may be about to run any.
        let all = services.is_empty().then(|| self.by_service.values()).into_iter().flatten();
        services.iter().filter_map(|service| self.by_service.get(service)).chain(all)
    }

    fn message(&self, number: u64, services: &[ServiceId]) -> ToAgent {
        let mut parts: Vec<&[u8]> = self.sections(services).map(|section| &section.fingerprints[..]).collect();
        parts.push(&self.shared);
        let fingerprints = if parts.len() == 1 { self.shared.clone() } else { parts.concat().into() };
        let unwatched = if self.watch_all { 0 } else { self.unwatched.tickets.len() };
        let watched = fingerprints.len() / Fingerprint::BYTES - unwatched;
        ToAgent::RollCall { round: number, watched: watched as u32, fingerprints }
    }

    fn ticket(&self, services: &[ServiceId], mut place: usize) -> Option<(Ticket, TraceId)> {
        self.sections(services).chain([&self.watched, &self.unwatched]).find_map(|section| {
            let found = section.tickets.get(place).copied();
            place = place.saturating_sub(section.tickets.len());
            found
        })
    }
}

#[derive(Debug, Default)]
pub(crate) struct Rolls {
    /// The number of the first of `sent`. The round being filled follows the last.
    first: u64,
    sent: VecDeque<Round>,
    filling: Round,
    last_sent_at: Time,
    next_at: Time,
}

/// Where one round stands.
pub(crate) enum RoundState<'a> {
    Filling,
    Sent(&'a Round),
    Forgotten,
}

impl Rolls {
    pub(crate) fn next_number(&self) -> u64 {
        self.first + self.sent.len() as u64
    }

    /// Adds a trace to the next round.
    pub(crate) fn call(
        &mut self,
        ticket: (Ticket, TraceId),
        fingerprint: Fingerprint,
        audience: &Audience,
        watch: bool,
    ) {
        let round = &mut self.filling;
        round.members.push(ticket.0);
        match audience {
            Audience::Fleet if watch => round.watched.push(ticket, fingerprint),
            Audience::Fleet => round.unwatched.push(ticket, fingerprint),
            Audience::Services(services) => {
                services.iter().for_each(|&id| round.by_service.entry(id).or_default().push(ticket, fingerprint));
            }
        }
    }

    /// Whether the next round can take a trace that may not need it. When most walks are slow, the network or this
    /// coordinator is the cause, and sending each trace to every host would make it worse.
    pub(crate) fn has_spare_room(&self, fleet: &Fleet, on_their_way: usize) -> bool {
        (self.filling.watched.tickets.len() + self.filling.unwatched.tickets.len() + on_their_way) * fleet.hosts.len()
            < SPARE_PROBES
    }

    pub(crate) fn state(&self, number: u64) -> RoundState<'_> {
        match number.checked_sub(self.first) {
            Some(place) => self.sent.get(place as usize).map_or(RoundState::Filling, RoundState::Sent),
            None => RoundState::Forgotten,
        }
    }

    /// A round costs a round trip to every host, so a larger fleet has fewer of them.
    pub(crate) fn interval(fleet: &Fleet) -> Time {
        halved_to(LONGEST_INTERVAL, (fleet.hosts.len() as Time * 100).max(millis(10)))
    }

    /// Starts the next round if it is due, and adds the members of rounds that have news to `woken`.
    pub(crate) fn tick(&mut self, fleet: &mut Fleet, now: Time, woken: &mut Vec<Ticket>) {
        while self.sent.front().is_some_and(|round| now - round.sent_at > ROUND_LIFE) {
            self.sent.pop_front();
            self.first += 1;
        }
        let waited = now - self.last_sent_at;
        let is_due = now >= self.next_at;
        self.next_at = next_beat(now, Self::interval(fleet));
        if is_due && !self.filling.members.is_empty() {
            let mut round = std::mem::take(&mut self.filling);
            (round.sent_at, self.last_sent_at) = (now, now);
            round.watch_all =
                round.members.len() as i64 * millis(1000) <= WATCH_ALL_BELOW_PER_S * waited.max(millis(100));
            round.shared = [&round.watched.fingerprints[..], &round.unwatched.fingerprints].concat().into();
            round.awaiting = fleet.indices().filter(|&host| !fleet[host].departed).map(|host| (host, None)).collect();
            self.sent.push_back(round);
            fleet.indices().for_each(|host| self.catch_up(fleet, host, now));
        }
        for round in self.sent.iter_mut().filter(|round| !round.is_final) {
            let is_given_up = |host| fleet[host].quiet_since().is_some_and(|since| now - since >= PATIENCE_UNNAMED);
            let is_final = round.awaiting().all(is_given_up);
            let has_settled =
                || now - round.sent_at >= ROUND_LIMIT || round.awaiting().all(|host| fleet[host].is_silent(now));
            if is_final || (!round.is_settled && has_settled()) {
                (round.is_settled, round.is_final) = (true, is_final);
                woken.extend(&round.members);
            }
        }
    }

    /// Sends a host the rounds that it has not had.
    pub(crate) fn catch_up(&mut self, fleet: &mut Fleet, host: HostIndex, now: Time) {
        let end = self.next_number();
        let is_held = fleet[host].quiet_since().is_some_and(|since| now - since >= HOLD_BACK);
        let Some(link) = fleet[host].link.as_mut().filter(|link| !is_held && link.next_round < end) else { return };
        for number in std::mem::replace(&mut link.next_round, end).max(self.first)..end {
            self.ask(fleet, host, number);
        }
    }

    fn ask(&mut self, fleet: &mut Fleet, host: HostIndex, number: u64) {
        let round = &mut self.sent[(number - self.first) as usize];
        if let Some(asked) = round.awaiting.get_mut(&host) {
            *asked = Some(Arc::clone(&fleet[host].services));
            let message = round.message(number, &fleet[host].services);
            fleet.send(host, message);
        }
    }

    /// Takes a host's answer, and returns the traces that it holds.
    pub(crate) fn answer(
        &mut self,
        fleet: &mut Fleet,
        host: HostIndex,
        number: u64,
        hits: &[u32],
    ) -> Vec<(Ticket, TraceId)> {
        let round = number.checked_sub(self.first).and_then(|place| self.sent.get_mut(place as usize));
        let Some(round) = round else { return Vec::new() };
        let Some(Some(services)) = round.awaiting.get(&host).cloned() else { return Vec::new() };
        let tickets = hits.iter().filter_map(|&place| round.ticket(&services, place as usize)).collect();
        if round.by_service.is_empty() || services == fleet[host].services {
            round.awaiting.remove(&host);
        } else {
            self.ask(fleet, host, number);
        }
        tickets
    }
}
