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
use super::request::parts;

/// New requests are read from the store only while fewer bytes than this wait.
const MOST_WAITING_BYTES: usize = 8 << 20;
/// And fewer requests that are not suspects. More would only be smaller, and a limit on their rate would let less by.
const MOST_INNOCENTS: usize = 4;
/// A backend that took a request this recently is working.
const WORKING_FOR: Duration = Duration::from_secs(1);
/// Where the answer does not blame the data, a probe follows this many failures.
const FAILURES_TO_PROBE: u32 = 5;
/// A span whose answers blame the data is given up after this many lone failures, with so small a chance of bad luck.
const REFUSALS: (u32, f64) = (3, 1e-9);
/// Where they do not, each step needs this many lone failures, and so small a chance that these were bad luck.
const TO_HALVE: (u32, f64) = (3, 1e-3);
const TO_GIVE_UP: (u32, f64) = (200, 1e-12);
/// Each halving of a request that hangs would take minutes, so it is cut into this many parts, which go side by side.
const PARTS_OF_A_HANG: usize = 16;
/// That would only multiply the hangs of a backend that hangs by chance, so it is not done for this long after one has.
const CHANCE_HANG_LASTS: Duration = Duration::from_secs(600);

/// What the backend has taken from this node, for all of its shards.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Takings {
    requests: u64,
    /// How often those had failed before. Such failures pass, as those of a rate limit do.
    passing_failures: u64,
    /// How often those, or probes, had been blamed.
    passing_refusals: u64,
    last_at: Option<Instant>,
    chance_hang_at: Option<Instant>,
    /// Until a probe has been taken, its refusal says nothing: a backend may want attributes that it lacks.
    takes_probes: bool,
}

impl Takings {
    pub fn add_request(&mut self, request: &Request, now: Instant) {
        self.add(request.failures, now);
        self.passing_refusals += u64::from(request.times_blamed);
        if request.is_hanging && request.failures > 0 {
            self.chance_hang_at = Some(now);
        }
    }

    pub fn add_probe(&mut self, failure: Option<&Failure>, now: Instant) {
        self.takes_probes |= failure.is_none();
        match failure {
            None => self.add(0, now),
            Some(failure) if self.takes_probes => {
                self.passing_refusals += u64::from(failure.blames_data);
                self.last_at = None;
            }
            Some(_) => {}
        }
    }

    /// So many requests that went side by side have failed. One bad trace is in no more than a few.
    pub fn add_round(&mut self, failures: usize, now: Instant) {
        if failures > PARTS_OF_A_HANG / 4 {
            self.chance_hang_at = Some(now);
        }
    }

    fn add(&mut self, failures: u32, now: Instant) {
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
    failures: u32,
    times_blamed: u32,
    /// Its last failure was a hang, or it is a new part of a request that hung.
    is_hanging: bool,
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
        let (failures, refusals, lone_failures, times_blamed, is_hanging) = (0, 0, 0, 0, false);
        Self {
            body,
            origin,
            last_position,
            standing,
            failures,
            times_blamed,
            is_hanging,
            takings,
            refusals,
            lone_failures,
            backoff,
        }
    }

    pub fn positions(&self) -> RangeInclusive<u64> {
        self.origin.position..=self.last_position
    }

    /// How many probes must show that the backend works before this failure can be judged.
    pub fn probes_needed(&self, failure: &Failure, takings: &Takings, now: Instant) -> u32 {
        // Only a probe shows that the backend has not just begun to refuse everything. Their number varies, or a balancer
        // that takes its replicas in turn could give this span the same one each time.
        if self.standing == Standing::Culprit && failure.blames_data && takings.takes_probes {
            return 1 + self.failures % 2;
        }
        let patience = if failure.blames_data { 1 } else { FAILURES_TO_PROBE };
        let is_due = self.standing != Standing::Innocent || self.failures >= patience || failure.is_hang;
        (is_due && !takings.is_working(now)).into()
    }

    /// Says whether the failure was a lone one.
    fn note(&mut self, failure: &Failure, takings: Takings, now: Instant) -> bool {
        let [first, last] = if self.failures == 0 { [takings; 2] } else { self.takings };
        let is_lone = last.requests < takings.requests && (!failure.blames_data || takings.is_working(now));
        (self.times_blamed, self.is_hanging) = (self.times_blamed + u32::from(failure.blames_data), failure.is_hang);
        (self.takings, self.failures) = ([first, takings], self.failures + 1);
        *if failure.blames_data { &mut self.refusals } else { &mut self.lone_failures } += u32::from(is_lone);
        is_lone
    }

    /// How many good requests the backend has taken, and how often it has blamed one, while this one has been failing.
    fn others(&self) -> (u64, u64) {
        let [first, last] = self.takings;
        (last.requests - first.requests, last.passing_refusals - first.passing_refusals)
    }

    /// Whether a backend that blamed requests at random would hardly have given it so many of the refusals, by Fisher's exact test.
    fn is_refused(&self) -> bool {
        let (taken, refused) = self.others();
        let shares = (1..=u64::from(self.refusals)).map(|own| (refused + own) as f64 / (refused + own + taken) as f64);
        self.refusals >= REFUSALS.0 && shares.product::<f64>() < REFUSALS.1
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
    fn take_due(&mut self, now: Instant) -> Option<Request> {
        let (&turn, _) = self.waiting.first_key_value().filter(|((due_at, _), _)| *due_at <= now)?;
        self.remove(turn)
    }

    /// The next request that is due. If it may hang, it comes with the next ones that may, to be sent side by side.
    pub fn take_round(&mut self, now: Instant) -> Vec<Request> {
        let hanging = self
            .waiting
            .values()
            .take(PARTS_OF_A_HANG)
            .take_while(|request| request.is_hanging && request.standing != Standing::Innocent)
            .count();
        std::iter::from_fn(|| self.take_due(now)).take(hanging.max(1)).collect()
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
        let is_lone = request.note(failure, takings, now);
        let hangs_alone = failure.is_hang
            && takings.is_working(now)
            && takings.chance_hang_at.is_none_or(|at| at + CHANCE_HANG_LASTS <= now);
        let is_at_fault = match failure.blames_data {
            true => takings.is_working(now),
            false => hangs_alone || is_lone && request.is_beyond(TO_HALVE),
        };
        if !is_at_fault {
            self.pause(failure.retry_after, takings, now);
        } else if request.standing == Standing::Culprit || self.culprit_bytes < MOST_WAITING_BYTES {
            // Each half repeats its resource, so the halving waits while single spans fill the outbox.
            let parts = parts(request.body.clone(), if hangs_alone { PARTS_OF_A_HANG } else { 2 });
            if parts.len() > 1 {
                for body in parts.into_iter().rev() {
                    let part = Request::new(body, request.origin, request.last_position);
                    self.insert(
                        self.began_at,
                        Request { standing: Standing::Suspect, is_hanging: failure.is_hang, ..part },
                    );
                }
                return false;
            }
            request.standing = Standing::Culprit;
            if request.is_refused() || request.is_beyond(TO_GIVE_UP) {
                return true;
            }
            // A backend that blames nothing else needs no sparing.
            if failure.blames_data && request.others().1 == 0 {
                request.backoff.reset();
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
        let (failure, mut takings) = (
            Failure { why: String::new(), blames_data, retry_after: Duration::ZERO, is_hang: false },
            Takings::default(),
        );
        (1..=1000).find(|_| {
            now += Duration::from_secs(60);
            others_failures.into_iter().for_each(|failures| takings.add(failures, now));
            let request = request.take().or_else(|| outbox.take_due(now)).unwrap();
            outbox.gives_up(request, &failure, takings, now)
        })
    };
    assert_eq!([true, false].map(|blames_data| failures_until_given_up(blames_data, None)), [None, None]);
    assert_eq!([true, false].map(|blames_data| failures_until_given_up(blames_data, Some(0))), [Some(18), Some(201)]);
    assert_eq!(failures_until_given_up(false, Some(50)), None, "failures that pass for others may pass for it");
}

#[test]
fn a_backend_that_blames_half_of_all_requests_loses_only_a_bad_span() {
    let (mut now, origin) = (Instant::now(), Origin { position: 1, committed_unix_us: 1 });
    let failure = Failure { why: String::new(), blames_data: true, retry_after: Duration::ZERO, is_hang: false };
    let mut coins = (0..).map(|toss: u64| {
        std::hash::BuildHasher::hash_one(&std::hash::BuildHasherDefault::<std::hash::DefaultHasher>::default(), toss)
            % 2
            == 0
    });
    let (mut refuses, mut takings, mut outbox) = (|| coins.next() == Some(true), Takings::default(), Outbox::new(now));
    let mut is_given_up = |is_bad: bool| {
        let mut request = Request::new(Bytes::new(), origin, 1);
        while is_bad || refuses() {
            for _ in 0..request.probes_needed(&failure, &takings, now) {
                takings.add_probe(refuses().then_some(&failure), now);
            }
            if outbox.gives_up(request, &failure, takings, now) {
                return true;
            }
            now += Duration::from_secs(60);
            request = outbox.take_due(now).unwrap();
        }
        takings.add_request(&request, now);
        false
    };
    assert_eq!((0..10_000).filter(|_| is_given_up(false)).count(), 0);
    assert!(is_given_up(true));
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: each refused span")]
fn known_issue_a_refused_backlog_costs_fewer_probes_than_it_has_spans() {
    const SPANS: u32 = 100;
    let (mut now, origin) = (Instant::now(), Origin { position: 1, committed_unix_us: 1 });
    let failure = Failure { why: String::new(), blames_data: true, retry_after: Duration::ZERO, is_hang: false };
    let (mut takings, mut outbox, mut probes) = (Takings::default(), Outbox::new(now), 0);
    (0..SPANS).for_each(|_| outbox.insert(now, Request::new(Bytes::new(), origin, 1)));
    while let Some(request) = outbox.take_due(now + Duration::from_secs(60)) {
        now += Duration::from_millis(10);
        for _ in 0..request.probes_needed(&failure, &takings, now) {
            takings.add_probe(None, now);
            probes += 1;
        }
        _ = outbox.gives_up(request, &failure, takings, now);
    }
    assert!(probes < SPANS, "KNOWN ISSUE: each refused span costs {} probes", probes / SPANS);
}
