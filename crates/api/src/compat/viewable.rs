//! Spans in the shape that Grafana's data sources rely on, which is stricter than OTLP.

use std::sync::Arc;

use backtrail_model::Source;
use backtrail_model::proto::{Fields, SpanHead, Value, write_field};

use crate::otlp::{RESOURCE, SCOPE, SPAN, bytes_of, non_finite_as_text, text_array, tidy, write_attribute};
use crate::reader::Opened;
use crate::spans::Render;

const UNKNOWN_SERVICE: &str = "unknown_service";

/// Gives a trace with no spans one stand-in, which lists its gaps. Grafana takes the first span of every search
/// result without looking, and calls a trace with none "not found".
pub(super) struct NeverEmpty<R> {
    inner: R,
    /// Dropped when a real span comes.
    stand_in: Option<Vec<u8>>,
}

impl<R> NeverEmpty<R> {
    pub fn new(opened: &Opened, inner: R) -> Self {
        let mut span = Vec::new();
        write_field(&mut span, 2, Value::Bytes(&1u64.to_be_bytes()));
        write_field(&mut span, 5, Value::Bytes(b"no spans were collected"));
        write_times(&mut span, opened.outline.start_unix_ns, opened.outline.start_unix_ns);
        let gaps = text_array(opened.warnings().map(|(_, text)| text));
        write_attribute(&mut span, 9, "backtrail.gaps", (5, Value::Bytes(&gaps)));
        Self { inner, stand_in: Some(span) }
    }
}

impl<R: Render> Render for NeverEmpty<R> {
    fn open(&mut self, out: &mut Vec<u8>) {
        self.inner.open(out);
    }

    fn spans(&mut self, source: &Arc<Source>, spans: &[&[u8]], out: &mut Vec<u8>) {
        self.stand_in = None;
        self.inner.spans(source, spans, out);
    }

    fn close(&mut self, more: bool, out: &mut Vec<u8>) {
        if let Some(span) = self.stand_in.take() {
            self.inner.spans(&Source { service: "backtrail".into(), ..Source::default() }.into(), &[&span], out);
        }
        self.inner.close(more, out);
    }
}

/// Fills in and rewrites what Grafana cannot take as OTLP:
///
/// - It panics on a span with no status.
/// - It silently leaves out the spans of a resource with no attributes.
/// - It fails a whole trace for one attribute that is NaN or infinite.
/// - It subtracts a span's times unsigned, so an end before the start lasts for centuries.
pub(super) struct Strict<R> {
    inner: R,
    trace_start_unix_ns: u64,
}

impl<R> Strict<R> {
    pub fn new(opened: &Opened, inner: R) -> Self {
        Self { inner, trace_start_unix_ns: opened.outline.start_unix_ns }
    }

    fn span(&self, span: &[u8]) -> Vec<u8> {
        let mut span = non_finite_as_text(&SPAN, &tidy(&SPAN, span));
        if bytes_of(&span, 15).next().is_none() {
            write_field(&mut span, 15, Value::Bytes(&[]));
        }
        let head = SpanHead::scan(&span);
        if head.duration_ns().is_none() {
            let (start, end) = (head.start_unix_ns, head.end_unix_ns);
            let shown = if start == 0 { self.trace_start_unix_ns } else { start };
            // The later of two values wins when the inner format tidies the span.
            write_times(&mut span, shown, shown);
            let recorded = format!("starts at {start} ns and ends at {end} ns");
            write_attribute(&mut span, 9, "backtrail.recorded_times", (1, Value::Bytes(recorded.as_bytes())));
        }
        span
    }
}

impl<R: Render> Render for Strict<R> {
    fn spans(&mut self, source: &Arc<Source>, spans: &[&[u8]], out: &mut Vec<u8>) {
        let mut resource = non_finite_as_text(&RESOURCE, &tidy(&RESOURCE, &source.resource));
        if Fields::new(&resource).all(|(number, _)| number != 1) {
            let service = if source.service.is_empty() { UNKNOWN_SERVICE } else { &source.service };
            write_attribute(&mut resource, 1, "service.name", (1, Value::Bytes(service.as_bytes())));
        }
        let scope = non_finite_as_text(&SCOPE, &tidy(&SCOPE, &source.scope));
        let spans: Vec<Vec<u8>> = spans.iter().map(|span| self.span(span)).collect();
        let spans: Vec<&[u8]> = spans.iter().map(Vec::as_slice).collect();
        self.inner.spans(&Source { resource, scope, ..Source::clone(source) }.into(), &spans, out);
    }
}

fn write_times(span: &mut Vec<u8>, start_unix_ns: u64, end_unix_ns: u64) {
    write_field(span, 7, Value::Fixed64(start_unix_ns));
    write_field(span, 8, Value::Fixed64(end_unix_ns));
}
