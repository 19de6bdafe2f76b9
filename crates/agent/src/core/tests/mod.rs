//! The core against a fake clock and scripted coordinators.

mod backoff;
mod behind;
mod callees;
mod changed_rules;
mod clocks;
mod earlier_copies;
mod full_rings;
mod handover;
mod history;
mod holds;
mod kept_stays;
mod kills;
mod late_work;
mod ledger;
mod lost_entries;
mod offers;
mod overload;
mod plain_spans;
mod pods;
mod pool_search;
mod push;
mod ranks;
mod rates;
mod redaction;
mod related;
mod relays;
mod room;
mod scaling;
mod streams;
mod suspects;
mod templates;
mod tier;
mod undecided;
mod unseen;
mod upgrades;
mod visits;
mod watch;

use backtrail_model::record::{Body, Header, Record, records};
use backtrail_model::{Cause, Counts, RefusalReason, Ticket, Trigger, TriggerId, rendezvous};
use backtrail_rules::Rules;
use backtrail_wire::link::{Offer, OfferReason, Outcome, Piece, RollAnswer, RollCall, Share, Shares};
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};

use super::*;
use crate::MIN_POOL_BYTES;

const LINKS: usize = 3;
const HORIZON_MS: u64 = 60_000;
const PROCESS: Feed = Feed::Process(1);
const KEY: ClusterKey = ClusterKey(7);

fn settings(fresh_epoch: u64) -> Settings {
    Settings {
        name: "host".into(),
        addresses: Vec::new(),
        key: KEY,
        coordinators: (1..=LINKS as u64).map(HostId).collect(),
        horizon_ms: HORIZON_MS,
        fresh_epoch: Epoch(fresh_epoch),
        boot: 0,
    }
}

fn id(number: u64) -> TraceId {
    u128::from(number).into()
}

/// The coordinators in the order in which they own the trace.
fn owners(trace: u64) -> [usize; LINKS] {
    let mut links = [0, 1, 2];
    links.sort_by_key(|&link| std::cmp::Reverse(rendezvous(id(trace), HostId(link as u64 + 1))));
    links
}

fn record(trace: u64, visit: u64, flags: u8, body: Body<'_>) -> Vec<u8> {
    let mut bytes = Vec::new();
    Record { header: Header { trace: id(trace), visit, source: 0, flags }, body }.append_to(&mut bytes);
    bytes
}

fn begin(trace: u64, visit: u64, flags: u8) -> Vec<u8> {
    record(
        trace,
        visit,
        flags,
        Body::Begin { start_unix_ns: 0, parent_span: 0, start_boot_ms: 0, trail: b"", operation: b"GET /" },
    )
}

fn end(trace: u64, visit: u64) -> Vec<u8> {
    record(trace, visit, 0, Body::End { records: 0 })
}

/// A span that differs for each trace and number, of which a third does not compress.
fn span(trace: u64, number: u64, len: usize) -> Vec<u8> {
    let mut content = vec![b'x'; len];
    SmallRng::seed_from_u64(trace << 32 ^ number).fill_bytes(&mut content[..len / 3]);
    record(trace, 1, 0, Body::Span(&content))
}

fn source(service: &str) -> Source {
    Source { service: service.into(), ..Source::default() }
}

fn fired(trace: u64, class: Class) -> Fired {
    Fired { trace: id(trace), class, unix_us: 0, cause: Cause::default() }
}

fn foreign(class: Class) -> Trigger {
    Trigger::new(TriggerId { host: HostId(99), epoch: Epoch(9), sequence: 0 }, class, 0, 0)
}

fn sorted_records(bytes: &[u8]) -> Vec<Vec<u8>> {
    let mut all: Vec<_> = records(bytes).map(|record| record.unwrap().1.to_vec()).collect();
    all.sort();
    all
}

const ALLOWANCE: u64 = 128 << 10;

fn ask(trace: u64, ticket: u64, class: Class) -> ToAgent {
    ToAgent::Ask {
        trace: id(trace),
        ticket: Ticket(ticket),
        trigger: foreign(class),
        allowance: ALLOWANCE,
        links: [].into(),
    }
}

/// About slow traces.
fn roll_call(asked: &[u64], held: &[u64]) -> ToAgent {
    let batch = |traces: &[u64]| traces.iter().map(|&trace| KEY.fingerprint(id(trace))).collect();
    let none = Default::default;
    ToAgent::RollCall(Box::new(RollCall {
        round: 5,
        asked: [batch(asked), none(), none()],
        held: [none(), batch(held), none(), none()],
        ..RollCall::default()
    }))
}

struct Rig {
    agent: Agent,
    now: Now,
    /// What the agent has sent and the test has not taken yet.
    sent: Vec<(usize, ToCoordinator)>,
    /// The triggers that were offered and that no revision has yet, each with its count.
    uncovered: Vec<(TraceId, TriggerId, u32)>,
    /// Links that do not answer pings.
    paused: [bool; LINKS],
    next_filler: u64,
}

impl Rig {
    fn new(pool_bytes: usize) -> Self {
        Self::open(Memory::anonymous(pool_bytes).unwrap(), Now { ms: 1_000, unix_us: 0 })
    }

    fn open(memory: Memory, now: Now) -> Self {
        let mut agent = Agent::open(settings(now.ms), memory, now);
        (0..LINKS).for_each(|link| agent.link_up(now, link));
        let mut rig = Self {
            agent,
            now,
            sent: Vec::new(),
            uncovered: Vec::new(),
            paused: [false; LINKS],
            next_filler: now.ms << 32,
        };
        rig.advance();
        rig
    }

    fn restart(self) -> Self {
        Self::open(self.agent.into_memory(), Now { ms: self.now.ms + 1, ..self.now })
    }

    fn advance(&mut self) {
        self.agent.advance(self.now);
        for link in 0..LINKS {
            for message in std::mem::take(self.agent.output(link)) {
                if message == ToCoordinator::Ping && !self.paused[link] {
                    self.agent.receive(self.now, link, ToAgent::Pong);
                }
                if let ToCoordinator::Offer(offer) = &message
                    && let OfferReason::Fired { trigger, repeats, .. } = offer.reason
                {
                    self.uncovered.push((offer.trace, trigger.id, 1 + repeats));
                }
                self.sent.push((link, message));
            }
        }
    }

    /// Lets time pass, waking the agent only when it asks to be woken.
    fn wait(&mut self, ms: u64) {
        let until_ms = self.now.ms + ms;
        while self.agent.deadline_ms() <= until_ms {
            self.now.ms = self.now.ms.max(self.agent.deadline_ms());
            self.advance();
        }
        self.now.ms = until_ms;
    }

    fn ingest(&mut self, batch: Batch<'_>) {
        self.agent.ingest(self.now, &Batch { sources: &[source("rates")], ..batch });
        self.advance();
    }

    fn record(&mut self, records: &[Vec<u8>]) {
        self.ingest(Batch { records: &records.concat(), ..Batch::new(PROCESS) });
    }

    /// Records unflagged traces of about this many bytes before compression.
    fn fill(&mut self, bytes: usize) {
        for _ in 0..bytes / 4_000 {
            self.next_filler += 8;
            self.record(&(0..8).map(|place| span(self.next_filler + place, 0, 468)).collect::<Vec<_>>());
        }
    }

    fn fire(&mut self, trace: u64, class: Class) {
        self.ingest(Batch { triggers: &[fired(trace, class)], ..Batch::new(PROCESS) });
    }

    /// A revision covers every trigger that has been offered.
    fn receive(&mut self, link: usize, message: ToAgent) {
        if let ToAgent::Release { trace, outcome: Outcome::Stored { .. }, .. } = message {
            let covered = self.uncovered.extract_if(.., |(of, ..)| *of == trace);
            let triggers = covered.map(|(_, id, count)| (id, count)).collect();
            self.agent.receive(self.now, link, ToAgent::Covered { trace, triggers });
        }
        self.agent.receive(self.now, link, message);
        self.advance();
    }

    fn ask(&mut self, link: usize, trace: u64, class: Class) {
        self.receive(link, ask(trace, trace, class));
    }

    fn release(&mut self, link: usize, trace: u64, outcome: Outcome) {
        self.receive(link, ToAgent::Release { trace: id(trace), ticket: Some(Ticket(trace)), outcome });
    }

    fn answer_offer(&mut self, link: usize, trace: u64, outcome: Outcome) {
        self.receive(link, ToAgent::Release { trace: id(trace), ticket: None, outcome });
    }

    fn take<T>(&mut self, pick: impl Fn(usize, &ToCoordinator) -> Option<T>) -> Vec<T> {
        let taken = self.sent.extract_if(.., |(link, message)| pick(*link, message).is_some());
        taken.filter_map(|(link, message)| pick(link, &message)).collect()
    }

    fn offers(&mut self) -> Vec<(usize, Offer)> {
        self.take(
            |link, message| {
                if let ToCoordinator::Offer(offer) = message { Some((link, (**offer).clone())) } else { None }
            },
        )
    }

    fn offered_to(&mut self) -> Vec<usize> {
        self.offers().into_iter().map(|(link, _)| link).collect()
    }

    fn pieces(&mut self) -> Vec<Piece> {
        self.take(|_, message| if let ToCoordinator::Piece(piece) = message { Some(piece.clone()) } else { None })
    }

    fn allow(&mut self, link: usize, trace: u64, allowance: u64) {
        self.receive(link, ToAgent::Allow { trace: id(trace), ticket: Ticket(trace), allowance });
    }

    /// Asks for a trace with an ample allowance. Returns its whole stream, and whether any of it was evicted.
    fn pull(&mut self, link: usize, trace: u64) -> (Vec<u8>, bool) {
        self.ask(link, trace, Class::Error);
        self.allow(link, trace, u64::MAX);
        self.wait(0);
        let pieces: Vec<_> = self.pieces().into_iter().filter(|piece| piece.ticket == Ticket(trace)).collect();
        let last = pieces.last().expect("every ask is answered");
        assert_eq!(last.left, 0);
        (pieces.iter().flat_map(as_otlp).collect(), last.evicted)
    }

    /// Collects a trace as its owner would.
    fn store(&mut self, trace: u64, class: Class, by: Option<TriggerId>) -> Vec<u8> {
        let before = self.agent.sent_bytes();
        let (stream, _) = self.pull(owners(trace)[0], trace);
        self.release(owners(trace)[0], trace, Outcome::Stored { class, by, taken: self.agent.sent_bytes() - before });
        stream
    }

    fn call_roll(&mut self, link: usize, traces: &[u64]) -> RollAnswer {
        self.receive(link, roll_call(traces, &[]));
        let pick =
            |_, message: &_| if let ToCoordinator::RollAnswer(answer) = message { Some(answer.clone()) } else { None };
        let [answer] = self.take(pick).try_into().unwrap();
        answer
    }

    fn counts(&self, class: Class) -> Counts {
        self.agent.status().ledger[class as usize]
    }

    fn refused(&self, class: Class, reason: RefusalReason) -> u64 {
        self.counts(class).refused[reason as usize]
    }

    fn is_pinned(&self, trace: u64) -> bool {
        self.agent.is_pinned(id(trace))
    }
}

fn trigger_of(offer: &Offer) -> Trigger {
    match offer.reason {
        OfferReason::Fired { trigger, .. } => trigger,
        _ => panic!("no trigger fired for {offer:?}"),
    }
}

/// A piece's records, with each span as OTLP.
fn as_otlp(piece: &Piece) -> Vec<u8> {
    let (mut templates, mut out) = (piece.templates.iter(), Vec::new());
    for (record, _) in backtrail_model::record::records(&piece.records).map(Result::unwrap) {
        let mut span = Vec::new();
        let body = match record.body {
            Body::Templated { values, .. } => {
                templates.next().unwrap().decode(values, &mut span).unwrap();
                Body::Span(&span)
            }
            body => body,
        };
        Record { body, ..record }.append_to(&mut out);
    }
    out
}

/// What a coordinator says that wants so much of its traces, and refuses none.
fn wanting(fraction: f64) -> ToAgent {
    ToAgent::Shares(Shares { wanted: Share::of(fraction), ..Shares::default() })
}

/// The same for one that takes only so much of its slow traces.
fn shedding(fraction: f64) -> ToAgent {
    ToAgent::Shares(Shares { wanted: Share::of(fraction), slow: Share::of(fraction), ..Shares::default() })
}
