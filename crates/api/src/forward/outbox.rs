//! One shard's requests that the backend has not taken, and when to send the next. It reads no clock.
//!
//! A failure alone does not show whether the backend or the request is at fault. A *lone failure* does: the backend has
//! taken another request since this one last failed. Only lone failures of a single span make forwarding give it up.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use backtrail_node::Backoff;
use bytes::Bytes;

use super::backend::Failure;
use super::request::halves;

/// New requests are read from the store only while fewer bytes than this wait.
const MOST_WAITING_BYTES: usize = 8 << 20;
/// And fewer requests that are not suspects. More would only be smaller, and a limit on their rate would let less by.
const MOST_INNOCENTS: usize = 4;
/// A backend that took a request this recently is working.
const WORKING_FOR: Duration = Duration::from_secs(1);
/// Where the answer does not blame the data, a probe follows this many failures.
const FAILURES_TO_PROBE: u32 = 5;
/// This many lone failures give up a span whose answers blame the data.
const REFUSALS: u32 = 3;
/// Where they do not, each step needs this many lone failures, and so small a chance that these were bad luck.
const TO_HALVE: (u32, f64) = (3, 1e-3);
const TO_GIVE_UP: (u32, f64) = (200, 1e-12);

/// What the backend has taken from this node, for all of its shards.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Takings {
    requests: u64,
    /// How often those had failed before. Such failures pass, as those of a rate limit do.
    passing_failures: u64,
    last_at: Option<Instant>,
}

impl Takings {
    pub fn add(&mut self, failures: u32, now: Instant) {
        self.requests += 1;
        self.passing_failures += u64::from(failures);
        self.last_at = Some(now);
    }

    fn is_working(&self, now: Instant) -> bool {
        self.last_at.is_some_and(|last_at| now < last_at + WORKING_FOR)
    }
}

/// The oldest commit that a request has spans of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Origin {
    pub position: u64,
    pub committed_unix_us: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    Innocent,
    /// It is part of a request that was at fault.
    Suspect,
    /// It is at fault, and has one span.
    Culprit,
}

pub(super) struct Request {
    pub body: Bytes,
    origin: Origin,
    last_position: u64,
    standing: Standing,
    pub failures: u32,
    /// At its first failure and at its last.
    takings: [Takings; 2],
    /// The lone failures that blamed the data, and the others.
    refusals: u32,
    lone_failures: u32,
    backoff: Backoff,
}

impl Request {
    pub fn new(body: Bytes, origin: Origin, last_position: u64) -> Self {
        let (standing, takings, backoff) = (Standing::Innocent, [Takings::default(); 2], new_backoff());
        let (failures, refusals, lone_failures) = (0, 0, 0);
        Self { body, origin, last_position, standing, failures, takings, refusals, lone_failures, backoff }
    }

    pub fn positions(&self) -> RangeInclusive<u64> {
        self.origin.position..=self.last_position
    }

    /// Whether this failure cannot be judged unless a probe shows that the backend works.
    pub fn needs_probe(&self, failure: &Failure, takings: &Takings, now: Instant) -> bool {
        let patience = if failure.blames_data { 1 } else { FAILURES_TO_PROBE };
        !takings.is_working(now) && (self.standing != Standing::Innocent || self.failures >= patience)
    }

    /// Says whether the failure was a lone one.
    fn note(&mut self, failure: &Failure, takings: Takings) -> bool {
        let [first, last] = if self.failures == 0 { [takings; 2] } else { self.takings };
        let is_lone = last.requests < takings.requests;
        (self.takings, self.failures) = ([first, takings], self.failures + 1);
        *if failure.blames_data { &mut self.refusals } else { &mut self.lone_failures } += u32::from(is_lone);
        is_lone
    }

    /// Whether it has failed too often for the rate at which good requests have failed meanwhile.
    fn is_beyond(&self, (least_failures, most_chance): (u32, f64)) -> bool {
        let [first, last] = self.takings;
        let (taken, failed) = (last.requests - first.requests, last.passing_failures - first.passing_failures);
        let rate = failed as f64 / (taken + failed) as f64;
        self.lone_failures >= least_failures && rate.powf(self.lone_failures.into()) < most_chance
    }
}

pub(super) fn new_backoff() -> Backoff {
    Backoff::new(Duration::from_millis(100), Duration::from_secs(10))
}

/// When a request is due, and its place among those that are due then.
type Turn = (Instant, u64);

pub(super) struct Outbox {
    waiting: BTreeMap<Turn, Request>,
    /// Halves are due at this instant, the newest first, so that few of them wait at once.
    began_at: Instant,
    next_place: u64,
    /// Sums over `waiting`.
    origins: BTreeMap<Origin, usize>,
    bytes: usize,
    culprit_bytes: usize,
    innocents: usize,
    /// Nothing is sent before this.
    pub paused_until: Instant,
    taken_at_pause: u64,
    backoff: Backoff,
}

impl Outbox {
    pub fn new(now: Instant) -> Self {
        Self {
            waiting: BTreeMap::new(),
            began_at: now,
            next_place: u64::MAX,
            origins: BTreeMap::new(),
            bytes: 0,
            culprit_bytes: 0,
            innocents: 0,
            paused_until: now,
            taken_at_pause: 0,
            backoff: new_backoff(),
        }
    }

    pub fn has_room(&self) -> bool {
        self.bytes < MOST_WAITING_BYTES && self.innocents < MOST_INNOCENTS
    }

    pub fn oldest(&self) -> Option<Origin> {
        self.origins.keys().next().copied()
    }

    /// The requests take turns, so that one which always fails holds up no other.
    pub fn take_due(&mut self, now: Instant) -> Option<Request> {
        let (&turn, _) = self.waiting.first_key_value().filter(|((due_at, _), _)| *due_at <= now)?;
        self.remove(turn)
    }

    /// Takes out the requests that have no span from after this position.
    pub fn take_through(&mut self, position: u64) -> Vec<Request> {
        if self.oldest().is_none_or(|oldest| position < oldest.position) {
            return Vec::new();
        }
        let ended = self.waiting.iter().filter(|(_, request)| request.last_position <= position);
        let turns: Vec<Turn> = ended.map(|(&turn, _)| turn).collect();
        turns.into_iter().filter_map(|turn| self.remove(turn)).collect()
    }

    /// Keeps a request that failed, whole or in halves, or says that its one span is given up.
    #[must_use]
    pub fn gives_up(&mut self, mut request: Request, failure: &Failure, takings: Takings, now: Instant) -> bool {
        let is_lone = request.note(failure, takings);
        let is_at_fault = match failure.blames_data {
            true => takings.is_working(now),
            false => is_lone && request.is_beyond(TO_HALVE),
        };
        if !is_at_fault {
            self.pause(failure.retry_after, takings, now);
        } else if request.standing == Standing::Culprit || self.culprit_bytes < MOST_WAITING_BYTES {
            // Each half repeats its resource, so the halving waits while single spans fill the outbox.
            if let Some(both) = halves(&request.body) {
                for body in both.into_iter().rev() {
                    let half = Request::new(body, request.origin, request.last_position);
                    self.insert(self.began_at, Request { standing: Standing::Suspect, ..half });
                }
                return false;
            }
            request.standing = Standing::Culprit;
            if request.refusals >= REFUSALS || request.is_beyond(TO_GIVE_UP) {
                return true;
            }
        }
        self.insert(now + request.backoff.next_delay().max(failure.retry_after), request);
        false
    }

    fn pause(&mut self, at_least: Duration, takings: Takings, now: Instant) {
        if std::mem::replace(&mut self.taken_at_pause, takings.requests) < takings.requests {
            self.backoff.reset();
        }
        self.paused_until = now + self.backoff.next_delay().max(at_least);
    }

    fn insert(&mut self, due_at: Instant, request: Request) {
        *self.origins.entry(request.origin).or_default() += 1;
        self.add_up(&request, |sum, part| sum + part);
        self.next_place -= 1;
        self.waiting.insert((due_at, self.next_place), request);
    }

    fn remove(&mut self, turn: Turn) -> Option<Request> {
        let request = self.waiting.remove(&turn)?;
        if let Entry::Occupied(count) = self.origins.entry(request.origin).and_modify(|count| *count -= 1)
            && *count.get() == 0
        {
            count.remove();
        }
        self.add_up(&request, |sum, part| sum - part);
        Some(request)
    }

    fn add_up(&mut self, request: &Request, combine: fn(usize, usize) -> usize) {
        self.bytes = combine(self.bytes, request.body.len());
        match request.standing {
            Standing::Innocent => self.innocents = combine(self.innocents, 1),
            Standing::Suspect => {}
            Standing::Culprit => self.culprit_bytes = combine(self.culprit_bytes, request.body.len()),
        }
    }
}

#[test]
fn a_span_is_given_up_only_while_the_backend_takes_others() {
    let failures_until_given_up = |blames_data, others_failures: Option<u32>| {
        let (mut now, origin) = (Instant::now(), Origin { position: 1, committed_unix_us: 1 });
        let (mut outbox, mut request) = (Outbox::new(now), Some(Request::new(Bytes::new(), origin, 1)));
        let (failure, mut takings) =
            (Failure { why: String::new(), blames_data, retry_after: Duration::ZERO }, Takings::default());
        (1..=1000).find(|_| {
            now += Duration::from_secs(60);
            others_failures.into_iter().for_each(|failures| takings.add(failures, now));
            let request = request.take().or_else(|| outbox.take_due(now)).unwrap();
            outbox.gives_up(request, &failure, takings, now)
        })
    };
    assert_eq!([true, false].map(|blames_data| failures_until_given_up(blames_data, None)), [None, None]);
    assert_eq!([true, false].map(|blames_data| failures_until_given_up(blames_data, Some(0))), [Some(4), Some(201)]);
    assert_eq!(failures_until_given_up(false, Some(50)), None, "failures that pass for others may pass for it");
}
