//! An application with a stock SDK, which exports protobuf over one HTTP connection.

use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::UNIX_EPOCH;

use backtrail_lab::content::Value;
use backtrail_model::outcome::{KIND_CLIENT, KIND_SERVER, STATUS_ERROR};
use backtrail_model::proto::Value::{Bytes, Fixed32, Fixed64, Varint};
use backtrail_model::proto::{write_field, write_long_field};

use crate::Load;
use crate::support::NEVER_SLOW;
use crate::visits::{Visits, spans_of, trace_of};

/// The default of every SDK's batch processor.
const BATCH_SPANS: u32 = 512;
const RESOURCE: [(&str, &str); 6] = [
    ("service.name", NEVER_SLOW),
    ("service.version", "2.14.0"),
    ("deployment.environment.name", "production"),
    ("telemetry.sdk.language", "go"),
    ("telemetry.sdk.name", "opentelemetry"),
    ("telemetry.sdk.version", "1.38.0"),
];
/// That of the HTTP spans, and that of the others.
const SCOPES: [&str; 2] = ["go.opentelemetry.io/contrib/instrumentation/net/http/otelhttp", "quotes"];

pub struct Exporter {
    connection: BufReader<TcpStream>,
    visits: Visits,
    /// Each scope's spans, as fields of its `ScopeSpans`.
    spans: [Vec<u8>; 2],
    waiting: u32,
}

fn write_attribute(out: &mut Vec<u8>, number: u32, key: &str, value: Value<'_>) {
    write_long_field(out, number, |pair| {
        write_field(pair, 1, Bytes(key.as_bytes()));
        write_long_field(pair, 2, |any| match value {
            Value::Text(text) => write_field(any, 1, Bytes(text.as_bytes())),
            Value::Int(number) => write_field(any, 3, Varint(number as u64)),
        });
    });
}

impl Exporter {
    pub fn new(agent: SocketAddr, visits: Visits) -> Self {
        let connection = TcpStream::connect(agent).unwrap();
        connection.set_nodelay(true).unwrap();
        Self { connection: BufReader::new(connection), visits, spans: Default::default(), waiting: 0 }
    }
}

impl Load for Exporter {
    fn step(&mut self, visit: u64, flag_every: u64, _: u64) -> u64 {
        let (trace, has_failed) = (trace_of(self.visits.seed, visit), visit.is_multiple_of(flag_every));
        let (id, now_ns) = (|span| trace.spread(span).to_be_bytes(), UNIX_EPOCH.elapsed().unwrap().as_nanos() as u64);
        // A span is exported when it ends, so the visit's own is the last.
        for span in (1..spans_of(visit)).chain([0]) {
            write_long_field(&mut self.spans[usize::from(span > 1)], 2, |out| {
                write_field(out, 1, Bytes(&trace.0));
                write_field(out, 2, Bytes(&id(span.into())));
                write_field(out, 4, Bytes(&id(if span == 0 { u64::MAX } else { 0 })));
                write_field(out, 5, Bytes(self.visits.name(visit, span).as_bytes()));
                write_field(out, 6, Varint(if span == 0 { KIND_SERVER } else { KIND_CLIENT }));
                write_field(out, 7, Fixed64(now_ns - (4_000_000 >> span) - trace.spread(!0) % 100_000));
                write_field(out, 8, Fixed64(now_ns - 1_000 * u64::from(span)));
                let is_failure = has_failed && span == 0;
                let status = if is_failure { 500 } else { 200 };
                self.visits.attributes(visit, span, status, |key, value| write_attribute(out, 9, key, value));
                write_long_field(out, 15, |status| {
                    is_failure.then(|| write_field(status, 3, Varint(STATUS_ERROR)));
                });
                write_field(out, 16, Fixed32(if span == 0 { 0x301 } else { 0x101 }));
            });
        }
        self.waiting += spans_of(visit);
        if self.waiting >= BATCH_SPANS {
            self.flush();
        }
        has_failed.into()
    }

    fn flush(&mut self) {
        let mut body = Vec::new();
        write_long_field(&mut body, 1, |out| {
            write_long_field(out, 1, |resource| {
                RESOURCE.into_iter().for_each(|(key, text)| write_attribute(resource, 1, key, Value::Text(text)));
            });
            for (name, spans) in SCOPES.into_iter().zip(&mut self.spans) {
                write_long_field(out, 2, |out| {
                    write_long_field(out, 1, |scope| write_field(scope, 1, Bytes(name.as_bytes())));
                    out.append(spans);
                });
            }
        });
        let (socket, len) = (self.connection.get_mut(), body.len());
        let head = format!("host: {}\r\ncontent-type: application/x-protobuf", socket.peer_addr().unwrap());
        let head = format!("POST /v1/traces HTTP/1.1\r\n{head}\r\ncontent-length: {len}\r\n\r\n");
        socket.write_all(&[head.as_bytes(), &body].concat()).unwrap();
        let lines = (&mut self.connection).lines().map(Result::unwrap);
        let answer = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
        // Only an answer that rejects some spans has a body.
        assert!(answer[0].contains(" 200 ") && answer.iter().any(|line| line == "content-length: 0"), "{answer:?}");
        self.waiting = 0;
    }
}
