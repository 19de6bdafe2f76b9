//! Sealed traces like a storm's: 12 visits and 40 spans of 500 B, on an uneven fleet of 400 services and 2,000 hosts.

use std::sync::Arc;

use backtrail_lab::content::{Content, SpanSpec};
use backtrail_model::proto::{Value, write_field};
use backtrail_model::{Attempt, Cause, Class, Headline, Seal, Source, SpanGroup, Ticket, TraceId, TriggerNote};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const VISITS: u32 = 12;
const SPANS: u32 = 40;
const OPERATIONS: f64 = 1200.0;
pub const FIRST_START_UNIX_NS: u64 = 1_700_000_000_000_000_000;
pub const START_STEP_NS: u64 = 13_333;

pub struct Workload {
    seed: u64,
    sources: Vec<Arc<Source>>,
    content: Content,
}

impl Workload {
    pub fn new(seed: u64) -> Self {
        Self {
            seed,
            sources: (0..2000).map(|host| source(&format!("host-{host}"), &format!("service-{}", host / 5))).collect(),
            content: Content::default(),
        }
    }

    pub fn trace(&self, number: u64) -> TraceId {
        (u128::from(self.seed) << 64 | u128::from(number + 1)).into()
    }

    /// The same for one seed and number, whenever it is asked for.
    pub fn seal(&mut self, number: u64) -> Seal {
        let trace = self.trace(number);
        let mut random = SmallRng::seed_from_u64(trace.spread(0));
        let trace_seed = random.random();
        let operations: Vec<u64> = (0..VISITS).map(|_| OPERATIONS.powf(random.random()) as u64 - 1).collect();
        let mut visit = |(visit, &operation): (u32, &u64)| {
            let (count, mut bytes, mut span) = ((SPANS + visit) / VISITS, Vec::new(), Vec::new());
            for number in 0..count {
                span.clear();
                self.content.encode(SpanSpec { trace_seed, operation, visit, span: number, bytes: 500 }, &mut span);
                write_field(&mut bytes, 2, Value::Bytes(&span));
            }
            let source = self.sources[operation as usize / 3 * 5 + random.random_range(0..5)].clone();
            SpanGroup { source, count, bytes: bytes.into() }
        };
        let spans: Vec<SpanGroup> = (0..).zip(&operations).map(&mut visit).collect();
        let headline = Headline {
            service: spans[0].source.service.clone(),
            operation: format!("operation-{:04}", operations[0]).into(),
            start_unix_ns: FIRST_START_UNIX_NS + number * START_STEP_NS,
            duration_ns: (1e6 / random.random_range(1e-6..1.0f64).sqrt()) as u64,
            spans: SPANS.into(),
            hosts: VISITS,
            ..Headline::default()
        };
        let class = if number.is_multiple_of(10) { Class::Slow } else { Class::Error };
        let (service, operation) = (headline.service.clone(), headline.operation.clone());
        let trigger = TriggerNote {
            host: spans[0].source.host.clone(),
            class,
            unix_us: (headline.start_unix_ns + headline.duration_ns) / 1000,
            cause: Cause {
                rule: class.name().into(),
                service,
                operation,
                error: "HTTP 500".into(),
                ..Cause::default()
            },
        };
        let attempt = Attempt { sealer: self.seed, ticket: Ticket(number) };
        let skeleton = (0..VISITS * 24).map(|_| random.random()).collect();
        let (gaps, triggers) = (Vec::new(), vec![trigger]);
        Seal {
            trace,
            attempt,
            base: 0,
            class,
            chunks: 0,
            spans: spans.into(),
            gaps,
            triggers,
            headline,
            as_of_unix_us: 0,
            watched_until_unix_us: 0,
            trigger_count: Default::default(),
            stored_by: None,
            round: None,
            filing: Default::default(),
            is_correction: false,
            skeleton,
        }
    }
}

pub fn source(host: &str, service: &str) -> Arc<Source> {
    let (sdk, mut resource) = ([("telemetry.sdk.name", "backtrail"), ("telemetry.sdk.language", "rust")], Vec::new());
    for (key, value) in [("service.name", service), sdk[0], sdk[1], ("host.name", host)] {
        let (mut any, mut pair) = (Vec::new(), Vec::new());
        write_field(&mut any, 1, Value::Bytes(value.as_bytes()));
        write_field(&mut pair, 1, Value::Bytes(key.as_bytes()));
        write_field(&mut pair, 2, Value::Bytes(&any));
        write_field(&mut resource, 1, Value::Bytes(&pair));
    }
    Source { host: host.into(), service: service.into(), resource, ..Source::default() }.into()
}
