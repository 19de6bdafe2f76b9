//! A stand-in for the agent, which decodes what it reads with the stock OTLP types.
#![allow(dead_code)]

use std::fmt::Write;
use std::time::Instant;

use backtrail_model::record::{self, Body, Record, flag};
use backtrail_model::trail::{KEY_FILE, TrailKey};
use backtrail_model::{Epoch, Source};
use backtrail_ring::{Fired, Listing, RINGS_FOLDER, Rings};
use backtrail_sdk::{Builder, Recorder};
use backtrail_span::inline;
use opentelemetry_proto::tonic::common::v1::{AnyValue, KeyValue, any_value};
use opentelemetry_proto::tonic::trace::v1::Span;
use prost::Message;
use tempfile::TempDir;

/// The key of docs/trail-vectors.json.
pub const KEY: TrailKey = TrailKey([0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15]);
pub const TRACEPARENT: &str = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01";
/// A signed trail of that trace.
pub const TRAIL: &str = "bt=100f067aa0ba902b71.BBBBBBBBBBBBTTWAtzlw";

pub struct Host {
    pub recorder: Recorder,
    pub folder: TempDir,
    rings: Rings,
    bytes: Vec<u8>,
    pub sources: Vec<Source>,
    pub triggers: Vec<Fired>,
    pub dropped: u64,
    pub closed: bool,
    listing: Option<Listing>,
    now: Instant,
    /// The spans that came as a template's values.
    pub planned: u64,
}

impl Host {
    pub fn new(name: &str) -> Self {
        Self::with(name, Epoch(1), |builder| builder)
    }

    pub fn with(name: &str, epoch: Epoch, configure: impl FnOnce(Builder) -> Builder) -> Self {
        Self::with_key(name, epoch, Some(KEY), configure)
    }

    pub fn with_key(
        name: &str,
        epoch: Epoch,
        key: Option<TrailKey>,
        configure: impl FnOnce(Builder) -> Builder,
    ) -> Self {
        let folder = tempfile::tempdir().unwrap();
        std::fs::create_dir(folder.path().join(RINGS_FOLDER)).unwrap();
        if let Some(key) = key {
            std::fs::write(folder.path().join(RINGS_FOLDER).join(KEY_FILE), key.to_string()).unwrap();
        }
        let recorder =
            configure(Recorder::builder("rates").data_dir(folder.path()).ring_bytes(1 << 20)).build().unwrap();
        let rings = Rings::open(folder.path(), name, epoch, 0).unwrap();
        Self {
            recorder,
            folder,
            rings,
            bytes: vec![],
            sources: vec![],
            triggers: vec![],
            dropped: 0,
            closed: false,
            listing: None,
            now: Instant::now(),
            planned: 0,
        }
    }

    /// Stops the agent, and starts one that has lost its pool.
    pub fn with_new_agent(self, epoch: Epoch) -> Self {
        drop(self.rings);
        Self { rings: Rings::open(self.folder.path(), "host-0", epoch, 0).unwrap(), ..self }
    }

    pub fn drain(&mut self) -> &mut Self {
        self.rings.drain(self.now.max(Instant::now()), 1, |batch| {
            assert!(!batch.corrupt);
            for (record, _) in record::records(batch.records).map(Result::unwrap) {
                let mut span = Vec::new();
                let Body::Templated { template, values } = record.body else {
                    record.append_to(&mut self.bytes);
                    continue;
                };
                inline::decode(batch.templates, template, values, &mut span).unwrap();
                self.planned += u64::from(template != inline::TEMPLATE);
                Record { body: Body::Span(&span), ..record }.append_to(&mut self.bytes);
            }
            self.sources = batch.sources.to_vec();
            self.triggers.extend_from_slice(batch.triggers);
            self.dropped += batch.dropped_records;
            self.closed |= batch.closed;
            self.listing = batch.listing.cloned().or(self.listing.take());
        });
        self.rings.commit();
        self
    }

    /// What the ring's next audit is told of its open visits.
    pub fn listing(&mut self) -> Option<Listing> {
        self.now = self.now.max(Instant::now()) + std::time::Duration::from_secs(1);
        self.drain().listing.take()
    }

    pub fn forget(&mut self) {
        self.drain().bytes.clear();
        self.triggers.clear();
    }

    pub fn records(&self) -> Vec<Record<'_>> {
        record::records(&self.bytes).map(|record| record.unwrap().0).collect()
    }

    /// By start time.
    pub fn spans(&self) -> Vec<Span> {
        let decode = |record: Record<'_>| match record.body {
            Body::Span(span) => Some(Span::decode(span).unwrap()),
            _ => None,
        };
        let mut spans: Vec<_> = self.records().into_iter().filter_map(decode).collect();
        spans.sort_by_key(|span| span.start_time_unix_nano);
        spans
    }

    /// How the agent will judge each visit's own span.
    pub fn endings(&self) -> Vec<backtrail_model::ending::Ending> {
        use backtrail_model::ending::Ending;
        use backtrail_model::record::flag;
        let judge = |Record { header, body }| match body {
            Body::Span(span) if header.flags & flag::TOP != 0 => {
                let ending = Ending::of(header.flags, span);
                let would_fire = header.flags & flag::CANCELLED != 0;
                assert!(ending != Ending::Aborted || would_fire, "the agent fires `aborted` only for that flag");
                Some(ending)
            }
            _ => None,
        };
        self.records().into_iter().filter_map(judge).collect()
    }

    /// The visits that have a Begin, an End, and as many records as the End says.
    pub fn whole_visits(&self) -> usize {
        let mut visits = std::collections::HashMap::<_, (u32, u32, Vec<u32>)>::new();
        for record in self.records() {
            let (begins, counted, ends) = visits.entry((record.header.trace, record.header.visit)).or_default();
            match record.body {
                Body::Begin { .. } => *begins += 1,
                Body::End { records } => ends.push(records),
                _ => *counted += 1,
            }
        }
        visits.values().filter(|(begins, counted, ends)| *begins == 1 && *ends == [*counted]).count()
    }

    /// For each reply, whether it is direct.
    pub fn replies(&self) -> Vec<bool> {
        let replies = self.records().into_iter().filter(|record| matches!(record.body, Body::Reply { .. }));
        replies.map(|record| record.header.flags & flag::DIRECT != 0).collect()
    }

    /// The spans as an indented tree, each with its error.
    pub fn tree(&self) -> String {
        fn print(spans: &[Span], span: &Span, depth: usize, out: &mut String) {
            let error =
                span.status.iter().find(|status| status.code == 2).map(|status| format!(" !{}", status.message));
            writeln!(out, "{}{}{}", "  ".repeat(depth), span.name, error.unwrap_or_default()).unwrap();
            for child in spans.iter().filter(|child| child.parent_span_id == span.span_id) {
                print(spans, child, depth + 1, out);
            }
        }
        let (spans, mut out) = (self.spans(), String::new());
        for root in spans.iter().filter(|span| spans.iter().all(|parent| parent.span_id != span.parent_span_id)) {
            print(&spans, root, 0, &mut out);
        }
        out
    }
}

pub fn show(attributes: &[KeyValue]) -> String {
    let pairs = attributes.iter().map(|pair| format!("{}={}", pair.key, show_value(pair.value.as_ref().unwrap())));
    pairs.collect::<Vec<_>>().join(" ")
}

fn show_value(value: &AnyValue) -> String {
    use any_value::Value::*;
    match &value.value {
        Some(StringValue(text)) => format!("'{text}'"),
        Some(BoolValue(value)) => value.to_string(),
        Some(IntValue(value)) => value.to_string(),
        Some(DoubleValue(value)) => format!("{value:?}"),
        Some(BytesValue(bytes)) => format!("b{bytes:?}"),
        Some(ArrayValue(array)) => format!("[{}]", array.values.iter().map(show_value).collect::<Vec<_>>().join(" ")),
        Some(KvlistValue(map)) => format!("{{{}}}", show(&map.values)),
        _ => "empty".into(),
    }
}
