//! Showing a verdict in Jaeger, where only spans can have warnings.

use std::sync::Arc;

use backtrail_model::Source;
use backtrail_model::proto::{SpanHead, Value};
use backtrail_pack::Verdict;

use crate::head::warnings;
use crate::otlp::{SPAN, text_array, tidy, write_attribute};
use crate::reader::Opened;
use crate::spans::Render;

/// The span attribute in which Jaeger keeps warnings.
pub(super) const WARNINGS: &str = "@jaeger@warnings";

/// Puts each gap on the span under which it belongs, and all of them on one *top* span: the first without a parent,
/// or else the first. That span is held back to the end, when everything to warn of is known.
pub(super) struct Warned<R> {
    inner: R,
    verdict: Verdict,
    /// Each with its parent span.
    warnings: Vec<(u64, String)>,
    top: Option<(Arc<Source>, Vec<u8>)>,
    has_root: bool,
}

impl<R: Render> Warned<R> {
    pub fn new(opened: &Opened, also: Option<&str>, inner: R) -> Self {
        let warnings = warnings(&opened.evidence.gaps).chain(also.map(|text| (0, text.to_owned()))).collect();
        Self { inner, verdict: opened.outline.verdict, warnings, top: None, has_root: false }
    }

    fn write(&mut self, source: &Arc<Source>, span: &[u8], is_top: bool, out: &mut Vec<u8>) {
        let id = SpanHead::scan(span).id;
        let own = self.warnings.iter().filter(|&&(parent, _)| is_top || (parent == id && id != 0));
        let list = text_array(own.map(|(_, text)| text));
        let mut span = tidy(&SPAN, span);
        if !list.is_empty() {
            write_attribute(span.to_mut(), 9, WARNINGS, (5, Value::Bytes(&list)));
        }
        if is_top {
            write_attribute(span.to_mut(), 9, "backtrail.verdict", (1, Value::Bytes(self.verdict.name().as_bytes())));
        }
        self.inner.spans(source, &[&span], out);
    }
}

impl<R: Render> Render for Warned<R> {
    fn open(&mut self, out: &mut Vec<u8>) {
        self.inner.open(out);
    }

    fn spans(&mut self, source: &Arc<Source>, spans: &[&[u8]], out: &mut Vec<u8>) {
        let mut plain = Vec::new();
        for &span in spans {
            let head = SpanHead::scan(span);
            if self.top.is_none() || (head.parent == 0 && !self.has_root) {
                self.has_root = head.parent == 0;
                if let Some((source, span)) = self.top.replace((source.clone(), span.to_vec())) {
                    self.write(&source, &span, false, out);
                }
            } else if self.warnings.iter().any(|&(parent, _)| parent == head.id) {
                self.write(source, span, false, out);
            } else {
                plain.push(span);
            }
        }
        if !plain.is_empty() {
            self.inner.spans(source, &plain, out);
        }
    }

    fn close(&mut self, more: bool, out: &mut Vec<u8>) {
        if more {
            self.warnings.push((0, "a search shows only the start of a large trace: open it by its ID".into()));
        }
        if let Some((source, span)) = self.top.take() {
            self.write(&source, &span, true, out);
        }
        self.inner.close(more, out);
    }
}
