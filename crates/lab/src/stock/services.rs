//! Twelve services that call each other in a tree, and the spans that each request leaves in their exporters and rings.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use backtrail_model::TraceId;
use backtrail_model::proto::{Value, write_field};
use backtrail_sdk::{Inbound, Kind, Peer, Recorder, Route, Span};

use super::exporter::Exporter;
use crate::cluster::Node;
use crate::content::{self, Content, SpanSpec};
use crate::random::{Random, mix};

pub const SERVICES: usize = 12;
/// Each service's caller. The first service is the gateway.
const CALLERS: [usize; SERVICES] = [usize::MAX, 0, 1, 1, 1, 2, 2, 3, 3, 4, 4, 4];
/// This inner service also takes such a share of the requests, straight from outside.
const SIDE_DOOR: (usize, f64) = (4, 0.03);
/// The share of the gateway's requests that come with a parent, as from an ingress that exports nothing.
const WITH_PARENT: f64 = 0.5;
const SPAN_BYTES: u32 = 500;

/// The shares of the requests that go wrong in each way.
#[derive(Clone, Copy, Debug, Default)]
pub struct Mix {
    /// An inner service fails, and so does each one above it.
    pub failed: f64,
    /// An inner service fails, and the gateway dies before it has exported its own span.
    pub died: f64,
    /// Of the others: an inner service fails, and its caller goes on without it.
    pub survived: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Healthy,
    Survived,
    Failed,
    Died,
}

/// What the checker knows of one request.
#[derive(Clone, Debug)]
pub struct Request {
    pub trace: TraceId,
    pub fate: Fate,
    pub entry: usize,
    /// It came to the gateway with a parent, and survived an error. Only such a request is excused as presumed healthy.
    pub lacks_proof: bool,
    pub duration: Duration,
    pub ended_at: SystemTime,
    /// The spans that were recorded, and the sum of their IDs.
    pub spans: (u32, u64),
    /// The host and the batch of each failed server span that a stock SDK exports, unless the entry fires sooner.
    pub failures: Vec<(usize, usize)>,
}

/// Host `n` runs the service `n % 12`.
pub struct Services {
    pub exporters: Vec<Exporter>,
    /// For the hosts whose service has Backtrail's SDK.
    recorders: Vec<Option<Recorder>>,
    content: Content,
    random: Random,
}

/// One request while it is played.
struct Play {
    request: Request,
    /// The services that fail.
    failing: [bool; SERVICES],
    /// Each service's time before its calls.
    own: [Duration; SERVICES],
    exports_calls: bool,
}

/// A span of one of a service's three operations: its request, a query, or a call.
#[derive(Clone, Copy)]
struct Draft {
    service: usize,
    number: u32,
    kind: Kind,
    start: SystemTime,
    end: SystemTime,
    has_failed: bool,
}

fn callees(service: usize) -> impl Iterator<Item = usize> {
    (0..SERVICES).filter(move |&callee| CALLERS[callee] == service)
}

impl Play {
    fn duration(&self, service: usize) -> Duration {
        self.own[service] + callees(service).map(|callee| self.duration(callee)).sum::<Duration>()
    }

    fn count(&mut self, id: u64) {
        self.request.spans = (self.request.spans.0 + 1, self.request.spans.1.wrapping_add(id));
    }

    fn spec(&self, draft: Draft) -> SpanSpec {
        let (operation, visit) = (draft.service as u64, draft.service as u32);
        SpanSpec { trace_seed: self.request.trace.spread(0), operation, visit, span: draft.number, bytes: SPAN_BYTES }
    }
}

impl Draft {
    fn name(self) -> &'static str {
        match self.kind {
            Kind::Server => "GET /part",
            Kind::Client => "GET",
            _ => "select",
        }
    }
}

impl Services {
    /// In a fleet that `is_mixed`, the gateway and every second service have Backtrail's SDK.
    pub fn new(agents: &[Node], is_mixed: bool, seed: u64) -> Result<Self> {
        let mut random = Random::new(seed);
        let (mut exporters, mut recorders) = (Vec::new(), Vec::new());
        for (host, agent) in agents.iter().enumerate() {
            let service = format!("service-{}", host % SERVICES);
            let data_dir = agent.data_dir.as_ref().filter(|_| is_mixed && host % 2 == 0);
            recorders.push(data_dir.map(|dir| Recorder::builder(&service).data_dir(dir).build()).transpose()?);
            exporters.push(Exporter::start(agent, &service, random.unit())?);
        }
        Ok(Self { exporters, recorders, content: Content::default(), random })
    }

    pub fn are_attached(&self) -> bool {
        self.recorders.iter().flatten().all(Recorder::is_attached)
    }

    /// Records a request that has just ended.
    pub fn play(&mut self, mix: Mix) -> Request {
        let random = &mut self.random;
        let entry = if random.chance(SIDE_DOOR.1) { SIDE_DOOR.0 } else { 0 };
        let fate = match random.unit() {
            draw if draw <= mix.failed => Fate::Failed,
            draw if draw <= mix.failed + mix.died && entry == 0 && self.recorders[0].is_none() => Fate::Died,
            _ if random.chance(mix.survived) => Fate::Survived,
            _ => Fate::Healthy,
        };
        let mut failing = [false; SERVICES];
        let below = if entry == 0 { Vec::from_iter(1..SERVICES) } else { callees(entry).collect() };
        let mut service = below[random.below(below.len() as u32) as usize];
        failing[service] = fate != Fate::Healthy;
        while fate == Fate::Failed && service != entry {
            service = CALLERS[service];
            failing[service] = true;
        }
        // Log-normal, around 4.5 ms.
        let own = [(); SERVICES].map(|()| {
            let normal = (-2.0 * random.unit().ln()).sqrt() * (std::f64::consts::TAU * random.unit()).cos();
            Duration::from_secs_f64((1.5 + 0.4 * normal).exp() / 1e3)
        });
        let trace = TraceId::from(u128::from(random.bits()) << 64 | u128::from(random.bits()));
        let parent = if entry != 0 || random.chance(WITH_PARENT) { random.bits() >> 1 | 1 } else { 0 };
        let (duration, ended_at) = (Duration::ZERO, SystemTime::now());
        let lacks_proof = fate == Fate::Survived && entry == 0 && parent != 0;
        let request =
            Request { trace, fate, entry, lacks_proof, duration, ended_at, spans: (0, 0), failures: Vec::new() };
        let mut play = Play { request, failing, own, exports_calls: fate != Fate::Died || random.chance(0.5) };
        play.request.duration = play.duration(entry);
        let start = ended_at - play.request.duration;
        self.visit(&mut play, entry, (parent, ""), start);
        if self.recorders[entry].is_some() {
            play.request.failures.clear();
        }
        play.request
    }

    /// The call came with this parent and `tracestate`. Returns the reply's trail.
    fn visit(&mut self, play: &mut Play, service: usize, (parent, state): (u64, &str), start: SystemTime) -> String {
        let replicas = (self.exporters.len() - service).div_ceil(SERVICES);
        let host = service + SERVICES * self.random.below(replicas as u32) as usize;
        let (end, has_failed) = (start + play.duration(service), play.failing[service]);
        let request = Draft { service, number: 0, kind: Kind::Server, start, end, has_failed };
        let query =
            Draft { number: 1, kind: Kind::Internal, end: start + play.own[service], has_failed: false, ..request };
        let mut at = query.end;
        let calls = Vec::from_iter(callees(service).zip(2..).map(|(callee, number)| {
            let start = at;
            at += play.duration(callee);
            (callee, Draft { service, number, kind: Kind::Client, start, end: at, has_failed: play.failing[callee] })
        }));
        if let Some(recorder) = self.recorders[host].clone() {
            let traceparent = format!("00-{}-{parent:016x}-01", play.request.trace);
            let inbound =
                if parent == 0 { Inbound::root(play.request.trace) } else { Inbound::new(&traceparent, state) };
            let visit = recorder.visit(request.name(), inbound);
            self.record(play, visit.span(query.name()), query);
            for (callee, draft) in calls {
                let span = visit.span(draft.name());
                let call = span.call(Peer::default());
                let trail = self.visit(play, callee, (span.span_id(), call.tracestate().as_str()), draft.start);
                call.replied(&trail, Route::Unknown);
                self.record(play, span, draft);
            }
            let trail = visit.reply_trail("").map(|trail| trail.to_string());
            self.record(play, visit, request);
            return trail.unwrap_or_default();
        }
        let seed = play.request.trace.spread(service as u64);
        let id = |draft: Draft| mix(seed, draft.number.into()) >> 1 | 1;
        let is_dead = play.request.fate == Fate::Died && service == 0;
        for (callee, draft) in calls {
            // A stock SDK passes `tracestate` on unchanged.
            self.visit(play, callee, (id(draft), state), draft.start);
            if !is_dead || play.exports_calls {
                self.export(play, host, draft, (id(draft), id(request)));
            }
        }
        if !is_dead {
            self.export(play, host, query, (id(query), id(request)));
            let batch = self.export(play, host, request, (id(request), parent));
            play.request.failures.extend(has_failed.then_some((host, batch)));
        }
        String::new()
    }

    fn record(&mut self, play: &mut Play, mut span: Span, draft: Draft) {
        play.count(span.span_id());
        span.set_start(draft.start).set_kind(draft.kind);
        for (key, value) in self.content.attributes(play.spec(draft)) {
            match value {
                content::Value::Int(number) => span.attribute(key, number),
                content::Value::Text(text) => span.attribute(key, text),
            };
        }
        if draft.has_failed {
            span.fail("out of stock");
        }
        span.end_at(draft.end);
    }

    /// Returns the number of the batch that takes the span.
    fn export(&mut self, play: &mut Play, host: usize, draft: Draft, (id, parent): (u64, u64)) -> usize {
        play.count(id);
        let unix_ns =
            |time: SystemTime| time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_nanos() as u64;
        let mut span = Vec::with_capacity(2 * SPAN_BYTES as usize);
        write_field(&mut span, 1, Value::Bytes(&play.request.trace.0));
        write_field(&mut span, 2, Value::Bytes(&id.to_be_bytes()));
        if parent != 0 {
            write_field(&mut span, 4, Value::Bytes(&parent.to_be_bytes()));
        }
        write_field(&mut span, 5, Value::Bytes(draft.name().as_bytes()));
        write_field(&mut span, 6, Value::Varint(draft.kind as u64));
        write_field(&mut span, 7, Value::Fixed64(unix_ns(draft.start)));
        write_field(&mut span, 8, Value::Fixed64(unix_ns(draft.end)));
        self.content.encode_attributes(play.spec(draft), &mut span);
        if draft.has_failed {
            write_field(&mut span, 15, Value::Bytes(&[0x18, 2]));
        }
        self.exporters[host].add(&span)
    }
}
