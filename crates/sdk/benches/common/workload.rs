//! Spans of 500 bytes with 8 attributes, whose values differ from span to span.

use backtrail_model::trail::TrailKey;
use backtrail_sdk::Span;
use rand::distr::{Alphanumeric, SampleString};
use rand::prelude::*;

/// Signs the workload's trails.
pub const KEY: TrailKey = TrailKey([7; 16]);
const VARIANTS: usize = 512;
pub const SPAN_BYTES: usize = 500;

pub struct Values {
    pub numbers: [i64; 3],
    pub texts: [String; 5],
}

pub struct Headers {
    pub traceparent: String,
    pub tracestate: String,
    pub reply: String,
}

pub struct Workload {
    values: Vec<Values>,
    headers: Vec<Headers>,
}

impl Workload {
    pub fn new(seed: u64) -> Self {
        let random = &mut SmallRng::seed_from_u64(seed);
        let values = |random: &mut SmallRng| Values {
            numbers: [(); 3].map(|()| random.random_range(0..1 << 32) >> random.random_range(0..32)),
            texts: [32, 32, 32, random.random_range(12..=28), random.random_range(100..=180)]
                .map(|len| Alphanumeric.sample_string(random, len)),
        };
        let headers = |random: &mut SmallRng| {
            let (trace, span) = (random.random::<u128>(), random.random::<u64>());
            let [down, back] = [4, 2].map(|most| 12 * random.random_range(1..=most));
            let [down, back] = [down, back].map(|len| Alphanumeric.sample_string(random, len));
            Headers {
                traceparent: format!("00-{trace:032x}-{span:016x}-01"),
                tracestate: format!("bt=1{span:016x}3.{down}{}", String::from_utf8_lossy(&KEY.sign(trace.into()))),
                reply: format!("1{back}.10.0.0.7:8080"),
            }
        };
        Self {
            values: (0..VARIANTS).map(|_| values(random)).collect(),
            headers: (0..VARIANTS).map(|_| headers(random)).collect(),
        }
    }

    #[inline]
    pub fn values(&self, span: usize) -> &Values {
        &self.values[span % VARIANTS]
    }

    #[inline]
    pub fn headers(&self, visit: usize) -> &Headers {
        &self.headers[visit % VARIANTS]
    }
}

/// The numbers of a visit's spans, its own first. Three visits have ten.
#[inline]
pub fn spans_of(visit: usize) -> std::ops::Range<usize> {
    visit * 10 / 3..(visit + 1) * 10 / 3
}

pub const NUMBER_KEYS: [&str; 3] = ["parcel.count", "retry.count", "message.size"];
pub const TEXT_KEYS: [&str; 5] = ["request.id", "session.id", "shipment.id", "code.function", "db.query.text"];

pub fn fill(span: &mut Span, Values { numbers, texts }: &Values) {
    span.attribute(NUMBER_KEYS[0], numbers[0])
        .attribute(NUMBER_KEYS[1], numbers[1])
        .attribute(NUMBER_KEYS[2], numbers[2]);
    span.attribute(TEXT_KEYS[0], &texts[0]).attribute(TEXT_KEYS[1], &texts[1]).attribute(TEXT_KEYS[2], &texts[2]);
    span.attribute(TEXT_KEYS[3], &texts[3]).attribute(TEXT_KEYS[4], &texts[4]);
}
