//! The form in which spans are forwarded.

use std::sync::Arc;

use backtrail_model::proto::{Value, write_field};
use backtrail_model::{Source, TraceId, TriggerNote};
use backtrail_pack::Verdict;

use crate::head::warnings;
use crate::otlp::{text_array, write_attribute, write_resource_spans};
use crate::reader::Opened;
use crate::spans::Render;

const GAPS_SHOWN: usize = 10;
const GROUP_BYTES: usize = 64 << 10;
const MARKER_NAME: &str = "backtrail.revision";

/// Writes spans with the revision's verdict among their resource's attributes.
pub(super) struct Labelled {
    trace: TraceId,
    attributes: Vec<u8>,
    /// The span that carries the verdict if the revision brings no other.
    marker: Option<Vec<u8>>,
}

/// A span of no length at the trace's start. Its ID is the same each time that the revision is sent.
fn marker(opened: &Opened) -> Vec<u8> {
    let (headline, mut span) = (&opened.evidence.headline, Vec::new());
    write_field(&mut span, 2, Value::Bytes(&opened.trace.spread(opened.revision() as u64).max(1).to_be_bytes()));
    // Without a parent, backends would take it for the trace's root.
    let sites = headline.longest_wait.iter().map(|wait| &wait.site).chain(headline.cause.iter().map(|it| &it.site));
    if let Some(parent) = sites.map(|site| site.span).find(|&span| span != 0) {
        write_field(&mut span, 4, Value::Bytes(&parent.to_be_bytes()));
    }
    write_field(&mut span, 5, Value::Bytes(MARKER_NAME.as_bytes()));
    [7, 8].into_iter().for_each(|time| write_field(&mut span, time, Value::Fixed64(headline.start_unix_ns)));
    span
}

impl Labelled {
    pub fn of(opened: &Opened) -> Self {
        let (evidence, outline, mut attributes) = (&opened.evidence, &opened.outline, Vec::new());
        let rule = TriggerNote::main(&evidence.triggers).map(|trigger| trigger.cause.rule.clone()).unwrap_or_default();
        let gaps = text_array(warnings(&evidence.gaps).take(GAPS_SHOWN).map(|(_, line)| line));
        let text = |text: &'static str| (1, Value::Bytes(text.as_bytes()));
        let always = [
            ("backtrail.verdict", text(outline.verdict.name())),
            ("backtrail.complete", (2, Value::Varint((outline.verdict == Verdict::Complete).into()))),
            ("backtrail.revision", (3, Value::Varint(opened.revision() as u64))),
            ("backtrail.class", text(outline.class.name())),
            ("backtrail.rule", (1, Value::Bytes(rule.as_bytes()))),
            ("backtrail.gap_count", (3, Value::Varint(evidence.gaps.len() as u64))),
        ];
        let gaps = (!gaps.is_empty()).then_some(("backtrail.gaps", (5, Value::Bytes(&gaps))));
        always.into_iter().chain(gaps).for_each(|(key, value)| write_attribute(&mut attributes, 1, key, value));
        Self { trace: opened.trace, attributes, marker: Some(marker(opened)) }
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
        let Some(marker) = self.marker.take() else { return };
        let mut source = Source::default();
        write_attribute(&mut source.resource, 1, "service.name", (1, Value::Bytes(b"backtrail")));
        write_resource_spans(self.trace, &source, &self.attributes, &[&marker], out);
    }
}
