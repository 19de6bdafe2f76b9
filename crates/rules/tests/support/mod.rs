//! Encoded spans for tests.

use backtrail_model::proto::{Value, write_field};
use backtrail_model::record::{Header, flag};
use backtrail_model::{ClusterKey, Source, TraceId};

pub const KEY: ClusterKey = ClusterKey(0);
pub const REQUEST: u8 = flag::AUTOMATIC | flag::ENTRY | flag::TOP;

pub fn message(fields: &[(u32, Value<'_>)]) -> Vec<u8> {
    let mut out = Vec::new();
    fields.iter().for_each(|&(number, value)| write_field(&mut out, number, value));
    out
}

pub fn span(name: &str, duration_ns: u64) -> Vec<u8> {
    message(&[(5, Value::Bytes(name.as_bytes())), (7, Value::Fixed64(1)), (8, Value::Fixed64(1 + duration_ns))])
}

pub fn header(trace: u128, flags: u8) -> Header {
    Header { trace: TraceId::from(trace), visit: 1, source: 0, flags }
}

pub fn source(service: &str) -> Source {
    Source { service: service.into(), ..Source::default() }
}
