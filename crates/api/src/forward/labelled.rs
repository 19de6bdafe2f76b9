//! The form in which spans are forwarded.

use std::sync::Arc;

use backtrail_model::proto::{Value, write_field};
use backtrail_model::record::VERDICT_KEY;
use backtrail_model::{Source, TraceId};
use backtrail_pack::Verdict;
use bytes::Bytes;

use crate::doubt::{DOUBT_KEY, warnings};
use crate::otlp::{text_array, write_attribute, write_resource_spans};
use crate::reader::Opened;
use crate::spans::Render;

const GAPS_SHOWN: usize = 10;
const GROUP_BYTES: usize = 64 << 10;
const MARKER_NAME: &str = "backtrail.revision";
const PROBE_NAME: &str = "backtrail.probe";

/// Writes spans with the revision's verdict among their resource's attributes.
pub(super) struct Labelled {
    trace: TraceId,
    attributes: Vec<u8>,
    /// The span that carries the verdict if the revision brings no other.
    marker: Option<Vec<u8>>,
}

/// Writes a span of no length for the service `backtrail`.
fn write_own_span(trace: TraceId, ids: (u64, Option<u64>), name: &str, unix_ns: u64, labels: &[u8], out: &mut Vec<u8>) {
    let ((id, parent), mut span, mut source) = (ids, Vec::new(), Source::default());
    write_field(&mut span, 2, Value::Bytes(&id.max(1).to_be_bytes()));
    parent.into_iter().for_each(|parent| write_field(&mut span, 4, Value::Bytes(&parent.to_be_bytes())));
    write_field(&mut span, 5, Value::Bytes(name.as_bytes()));
    [7, 8].into_iter().for_each(|time| write_field(&mut span, time, Value::Fixed64(unix_ns)));
    write_attribute(&mut source.resource, 1, "service.name", (1, Value::Bytes(b"backtrail")));
    write_resource_spans(trace, &source, labels, &[&span], out);
}

/// A request that any working backend takes. It needs a span, since the OpenTelemetry Collector takes a request with
/// none before it looks at a token or at its storage.
pub(super) fn probe(now_unix_us: u64) -> Bytes {
    let (trace, mut request) = (TraceId(rand::random()), Vec::new());
    write_own_span(trace, (rand::random(), None), PROBE_NAME, now_unix_us * 1000, &[], &mut request);
    request.into()
}

/// A span at the trace's start. Its ID is the same each time that the revision is sent.
fn marker(opened: &Opened, labels: &[u8]) -> Vec<u8> {
    let (headline, mut marker) = (&opened.evidence.headline, Vec::new());
    // Without a parent, backends would take it for the trace's root.
    let sites = headline.longest_wait.iter().map(|wait| &wait.site).chain(headline.cause.iter().map(|it| &it.site));
    let ids = (opened.trace.spread(opened.revision() as u64), sites.map(|site| site.span).find(|&span| span != 0));
    write_own_span(opened.trace, ids, MARKER_NAME, headline.start_unix_ns, labels, &mut marker);
    marker
}

impl Labelled {
    pub fn of(opened: &Opened) -> Self {
        let (evidence, outline, mut attributes) = (&opened.evidence, &opened.outline, Vec::new());
        let rule = evidence.main_trigger().map(|trigger| trigger.cause.rule.clone()).unwrap_or_default();
        let gaps = text_array(warnings(evidence, outline).into_iter().take(GAPS_SHOWN).map(|(_, line)| line));
        let text = |text: &'static str| (1, Value::Bytes(text.as_bytes()));
        let always = [
            (VERDICT_KEY, text(outline.verdict.name())),
            ("backtrail.complete", (2, Value::Varint((outline.verdict == Verdict::Complete).into()))),
            ("backtrail.revision", (3, Value::Varint(opened.revision() as u64))),
            ("backtrail.class", text(outline.class.name())),
            ("backtrail.rule", (1, Value::Bytes(rule.as_bytes()))),
            ("backtrail.gap_count", (3, Value::Varint(evidence.gaps.len() as u64))),
        ];
        let gaps = (!gaps.is_empty()).then_some(("backtrail.gaps", (5, Value::Bytes(&gaps))));
        let doubt = outline.doubt().map(|doubt| (DOUBT_KEY, text(doubt.name())));
        always
            .into_iter()
            .chain(doubt)
            .chain(gaps)
            .for_each(|(key, value)| write_attribute(&mut attributes, 1, key, value));
        Self { trace: opened.trace, marker: Some(marker(opened, &attributes)), attributes }
    }
}

impl Render for Labelled {
    /// A long group is cut up, so that batches can be.
    fn spans(&mut self, source: &Arc<Source>, spans: &[&[u8]], out: &mut Vec<u8>) {
        self.marker = None;
        let mut bytes = 0;
        let is_last = |span: &&[u8]| {
            bytes = if bytes < GROUP_BYTES { bytes + span.len() } else { span.len() };
            bytes >= GROUP_BYTES
        };
        spans
            .split_inclusive(is_last)
            .for_each(|spans| write_resource_spans(self.trace, source, &self.attributes, spans, out));
    }

    fn close(&mut self, _more: bool, out: &mut Vec<u8>) {
        out.extend(self.marker.take().into_iter().flatten());
    }
}
