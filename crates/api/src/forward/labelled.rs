//! The form in which spans are forwarded.

use std::sync::Arc;

use backtrail_model::proto::Value;
use backtrail_model::{Source, TraceId, TriggerNote};
use backtrail_pack::Verdict;

use crate::head::warnings;
use crate::otlp::{text_array, write_attribute, write_resource_spans};
use crate::reader::Opened;
use crate::spans::Render;

const GAPS_SHOWN: usize = 10;
const GROUP_BYTES: usize = 64 << 10;

/// Writes spans with the revision's verdict among their resource's attributes.
pub(super) struct Labelled {
    trace: TraceId,
    attributes: Vec<u8>,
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
        Self { trace: opened.trace, attributes }
    }
}

impl Render for Labelled {
    /// A long group is cut up, so that batches can be.
    fn spans(&mut self, source: &Arc<Source>, spans: &[&[u8]], out: &mut Vec<u8>) {
        let mut bytes = 0;
        let is_last = |span: &&[u8]| {
            bytes = if bytes < GROUP_BYTES { bytes + span.len() } else { span.len() };
            bytes >= GROUP_BYTES
        };
        spans
            .split_inclusive(is_last)
            .for_each(|spans| write_resource_spans(self.trace, source, &self.attributes, spans, out));
    }
}
