//! What the visits hold. Each serves an HTTP request, makes one, and runs a query or two.

use backtrail_lab::content::{Content, SpanSpec, Value};
use backtrail_sdk::TraceId;

const OPERATIONS: u64 = 30;
/// One request in this many has [`SECRET`] in its query.
const SECRET_EVERY: u64 = 97;
pub const SECRET: &str = "s3cr3t";

pub fn spans_of(visit: u64) -> u32 {
    if visit.is_multiple_of(3) { 4 } else { 3 }
}

/// The visit's number, and random digits.
pub fn trace_of(seed: u64, visit: u64) -> TraceId {
    (u128::from(TraceId::from(u128::from(visit)).spread(seed)) << 64 | u128::from(visit ^ mask(seed, visit))).into()
}

fn mask(seed: u64, visit: u64) -> u64 {
    TraceId::from(u128::from(visit)).spread(seed).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

pub fn visit_of(trace: TraceId) -> u64 {
    let id = u128::from_be_bytes(trace.0);
    id as u64 ^ ((id >> 64) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

pub struct Visits {
    pub seed: u64,
    is_http: bool,
    content: Content,
}

impl Visits {
    pub fn new(seed: u64, is_http: bool) -> Self {
        Self { seed, is_http, content: Content::default() }
    }

    fn operation(&self, visit: u64) -> u64 {
        self.seed.wrapping_add(visit) % OPERATIONS
    }

    fn route(&self, visit: u64) -> String {
        format!("/v1/shipments/{}/{{id}}", self.operation(visit))
    }

    /// A visit's own span has the number 0, and its call 1.
    pub fn name(&self, visit: u64, span: u32) -> String {
        match (span, self.is_http) {
            (0, true) => format!("GET {}", self.route(visit)),
            (1, true) => "GET".into(),
            (0, false) => "POST /v1/shipments/quote".into(),
            (1, false) => "load the customer's tariff".into(),
            _ => "price the parcel".into(),
        }
    }

    /// The keys of HTTP spans are those that OpenTelemetry's instrumentations set.
    pub fn attributes(&mut self, visit: u64, span: u32, status: i64, mut each: impl FnMut(&str, Value<'_>)) {
        let (operation, bits) = (self.operation(visit), mask(self.seed, visit));
        if span > 1 || !self.is_http {
            let spec = SpanSpec { trace_seed: self.seed ^ visit, operation, visit: 0, span, bytes: 500 };
            return self.content.attributes(spec).into_iter().for_each(|(key, value)| each(key, value));
        }
        each("http.request.method", Value::Text("GET"));
        if span == 0 {
            let token =
                if visit.is_multiple_of(SECRET_EVERY) { format!("&token={SECRET}{bits:x}") } else { <_>::default() };
            each("url.scheme", Value::Text("http"));
            each("url.path", Value::Text(&format!("/v1/shipments/{operation}/{bits:016x}")));
            each("url.query", Value::Text(&format!("zone={}&currency=EUR&page={}{token}", bits % 1000, bits >> 60)));
            each("http.route", Value::Text(&self.route(visit)));
            each("client.address", Value::Text(&format!("10.0.{}.{}", bits >> 8 & 7, bits >> 16 & 255)));
            each("network.peer.port", Value::Int(32768 + (bits >> 24 & 0x3fff) as i64));
            each("user_agent.original", Value::Text("Go-http-client/1.1"));
            each("server.address", Value::Text("rates.internal"));
        } else {
            let url = format!("http://tariffs.internal:8080/v1/tariffs/{:016x}?zone={}", !bits, bits % 1000);
            each("url.full", Value::Text(&url));
            each("server.address", Value::Text("tariffs.internal"));
        }
        each("server.port", Value::Int(8080));
        each("network.protocol.version", Value::Text("1.1"));
        each("http.response.body.size", Value::Int((bits >> 40 & 0xfff) as i64));
        each("http.response.status_code", Value::Int(status));
    }
}
