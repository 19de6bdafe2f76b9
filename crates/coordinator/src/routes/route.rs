//! What is known of one route.

use backtrail_model::{HostId, Text};
use backtrail_wire::routes::Lesson;
use smallvec::SmallVec;

use super::Sighting;
use super::lessons::Unsaved;
use super::table::Entry;
use crate::time::{Instant, LONG_AGO, Micros, millis};

/// A second receiver is remembered for this long, and for at least [`LATELY_CALLS`] calls.
pub(super) const LATELY: Micros = millis(600_000);
const LATELY_CALLS: u16 = 200;
/// A route is new until it has been in so many whole traces, over [`NEW_FOR`].
const NEW_TRACES: u8 = 3;
/// A stock SDK that dies takes up to 5 s of spans with it, so a shorter run of calls with no receiver shows nothing.
const NEW_FOR: Micros = millis(6000);
const MOST_SERVICES: usize = 8;
/// A trace with more blind spots than this does not show where a route leads.
const MOST_UNHEARD: usize = 64;

/// How many receivers each service has. It keeps the first [`MOST_SERVICES`].
#[derive(Clone, Debug, Default)]
pub(super) struct Census(SmallVec<[(Text, u8); 1]>);

impl Census {
    pub fn of<'a>(services: impl Iterator<Item = &'a str>) -> Self {
        let mut census = Self::default();
        services.for_each(|service| census.raise(service, census.count(service).saturating_add(1)));
        census
    }

    fn count(&self, service: &str) -> u8 {
        self.0.iter().find(|(name, _)| name == service).map_or(0, |&(_, count)| count)
    }

    fn raise(&mut self, service: &str, count: u8) {
        match self.0.iter().position(|(name, _)| name == service) {
            Some(place) => self.0[place].1 = self.0[place].1.max(count),
            None if self.0.len() < MOST_SERVICES => self.0.push((service.into(), count)),
            None => {}
        }
    }

    pub fn raise_to(&mut self, other: &Self) {
        other.0.iter().for_each(|(service, count)| self.raise(service, *count));
    }

    fn total(&self) -> usize {
        self.0.iter().map(|&(_, count)| usize::from(count)).sum()
    }

    pub fn has(&self, service: &str) -> bool {
        self.count(service) > 0
    }

    pub fn services(&self) -> impl Iterator<Item = &Text> {
        self.0.iter().map(|(service, _)| service)
    }

    /// The services that have more receivers here than in `other`.
    pub fn beyond<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a Text> {
        self.services().filter(|service| self.count(service) > other.count(service))
    }
}

impl From<Vec<(Text, u8)>> for Census {
    fn from(counts: Vec<(Text, u8)>) -> Self {
        Self(counts.into_iter().take(MOST_SERVICES).collect())
    }
}

/// Where a route's calls have led.
#[derive(Clone, Debug, Default)]
pub(super) struct Route {
    /// The most that any one call has had.
    pub receivers: Census,
    /// The most services that any one call has reached.
    widest: u8,
    whole_traces: u8,
    first_whole_at: Instant,
    /// It is new until then.
    known_from: Option<Instant>,
    /// The hosts that were blind spots in all of those traces, so that the route may lead to them unseen.
    unheard: Box<[HostId]>,
    /// How many of those the store knows of. `None` while it takes the route for new.
    saved_unheard: Option<u8>,
    /// For each of `receivers`, whether a call has reached it since the last save.
    reached: [bool; MOST_SERVICES],
    save_at: Instant,
    /// It had receivers that the table has forgotten. Neither new calls nor new lessons need show them all again.
    was_forgotten: bool,
}

impl Entry for Route {
    fn has_receivers(&self) -> bool {
        !self.receivers.0.is_empty()
    }

    fn forgotten() -> Self {
        Self { was_forgotten: true, ..Self::default() }
    }
}

impl Route {
    pub fn learn(&mut self, key: u64, received: &Census, trace: &Sighting<'_>, unsaved: &Unsaved, now: Instant) {
        let has_grown = self.add(received);
        for (is_reached, service) in self.reached.iter_mut().zip(self.receivers.services()) {
            *is_reached = *is_reached || received.has(service);
        }
        self.count_trace(trace, now);
        let unheard = (!self.is_new(now)).then_some(self.unheard.len() as u8);
        if has_grown || unheard != self.saved_unheard || now >= self.save_at {
            (self.saved_unheard, self.save_at) = (unheard, unsaved.add(self.lessons(key, received, now), now));
            if self.save_at > now {
                self.reached = Default::default();
            }
        }
    }

    /// A call with receivers repeats only the services that were reached since the last save, so that the store forgets one
    /// which the route has left.
    fn lessons(&self, route: u64, received: &Census, now: Instant) -> Vec<Lesson> {
        let others = self.receivers.0.chunks(1).zip(self.reached).filter(|(one, _)| !received.has(&one[0].0));
        let others = others.filter_map(|(one, is_reached)| (is_reached || received.0.is_empty()).then_some(one));
        let led = received.0.chunks(MOST_SERVICES).chain(others);
        let known = (!self.is_new(now)).then(|| Lesson::Known { route, unheard: self.unheard.to_vec() });
        led.map(|receivers| Lesson::Led { route, receivers: receivers.into() }).chain(known).collect()
    }

    /// Takes one call's receivers, and returns whether they are news.
    pub fn add(&mut self, received: &Census) -> bool {
        let before = (self.widest, self.receivers.total());
        self.receivers.raise_to(received);
        self.widest = self.widest.max(received.0.len() as u8);
        before != (self.widest, self.receivers.total())
    }

    /// Takes another coordinator's word that the route is not new.
    pub fn set_known(&mut self, unheard: &[HostId], now: Instant) {
        self.unheard = self.still_unheard(unheard.iter().copied()).collect();
        (self.whole_traces, self.known_from) = (NEW_TRACES, Some(now));
        self.saved_unheard = Some(self.unheard.len() as u8);
    }

    fn still_unheard(&self, hosts: impl Iterator<Item = HostId>) -> impl Iterator<Item = HostId> {
        hosts.filter(|host| self.whole_traces == 0 || self.unheard.contains(host))
    }

    fn count_trace(&mut self, trace: &Sighting<'_>, now: Instant) {
        if self.known_from.is_some() && self.unheard.is_empty() || !trace.is_whole() {
            return;
        }
        let unheard: Box<[HostId]> = self.still_unheard(trace.blind_spots()).take(MOST_UNHEARD + 1).collect();
        if unheard.len() > MOST_UNHEARD {
            return;
        } else if self.whole_traces == 0 {
            self.first_whole_at = now;
        }
        (self.unheard, self.whole_traces) = (unheard, self.whole_traces.saturating_add(1));
        if self.whole_traces >= NEW_TRACES && now - self.first_whole_at >= NEW_FOR {
            self.known_from = Some(now);
        } else if trace.gaps.is_empty() {
            self.known_from.get_or_insert(now + trace.export_delay * 5 / 6);
        }
    }

    fn is_new(&self, now: Instant) -> bool {
        self.known_from.is_none_or(|from| now < from)
    }

    /// Whether it is new or was forgotten, or picks among services as a shared proxy does.
    pub fn may_lead_anywhere(&self, now: Instant) -> bool {
        self.is_new(now)
            || self.was_forgotten
            || self.receivers.0.len() > usize::from(self.widest).min(MOST_SERVICES - 1)
    }

    pub fn unheard(&self) -> impl Iterator<Item = HostId> {
        self.unheard.iter().copied()
    }
}

/// The receivers of a route's calls that were lately mirrored, retried or delivered again.
#[derive(Debug, Default)]
pub(super) struct Copies {
    recipients: Vec<Recipient>,
    save_at: Instant,
}

#[derive(Debug)]
struct Recipient {
    service: Text,
    /// The most receivers that the service has had of one call, and when it last had so many.
    count: u8,
    seen_at: Instant,
    calls_since: u16,
}

impl Entry for Copies {
    fn has_receivers(&self) -> bool {
        !self.recipients.is_empty()
    }

    /// A service with no name may run anywhere. It lasts for [`LATELY_CALLS`].
    fn forgotten() -> Self {
        let anywhere = Recipient { service: Text::default(), count: u8::MAX, seen_at: LONG_AGO, calls_since: 0 };
        Self { recipients: vec![anywhere], ..Self::default() }
    }
}

impl Copies {
    /// A service is not forgotten while it `is_partly_unseen`, since that may be why its copies no longer show.
    pub fn renew(&mut self, received: &Census, now: Instant, is_partly_unseen: impl Fn(&str) -> bool) {
        self.recipients.retain_mut(|it| {
            let (count, is_stale) =
                (received.count(&it.service), it.calls_since > LATELY_CALLS && now - it.seen_at > LATELY);
            let is_renewed = count >= it.count || is_stale && is_partly_unseen(&it.service);
            it.calls_since = it.calls_since.saturating_add(1);
            if is_renewed {
                (it.count, it.seen_at, it.calls_since) = (it.count.max(count), now, 0);
            }
            is_renewed || !is_stale
        });
    }

    /// Takes a call that was copied.
    pub fn learn(&mut self, key: u64, received: &Census, unsaved: &Unsaved, now: Instant) {
        if self.add(received, now) || now >= self.save_at {
            self.save_at = unsaved.add([Lesson::Copied { key, receivers: received.0.to_vec() }], now);
        }
    }

    /// Returns whether the call's receivers are news.
    pub fn add(&mut self, received: &Census, now: Instant) -> bool {
        let mut is_news = false;
        for &(ref service, count) in &received.0 {
            let seen = || Recipient { service: service.clone(), count, seen_at: now, calls_since: 0 };
            match self.recipients.iter().position(|it| it.service == service) {
                Some(place) if self.recipients[place].count < count => self.recipients[place] = seen(),
                None if self.recipients.len() < MOST_SERVICES => self.recipients.push(seen()),
                _ => continue,
            }
            is_news = true;
        }
        is_news
    }

    /// The services that have had more receivers of one call than in `received`.
    pub fn beyond<'a>(&'a self, received: &'a Census) -> impl Iterator<Item = &'a Text> {
        self.recipients.iter().filter(|it| it.count > received.count(&it.service)).map(|it| &it.service)
    }
}
