//! Showing a verdict in Jaeger, where only spans can have warnings.

use std::sync::Arc;

use backtrail_model::proto::{SpanHead, Value};
use backtrail_model::record::VERDICT_KEY;
use backtrail_model::{Source, Text};
use backtrail_pack::Outline;

use super::model::parent_of;
use crate::doubt::DOUBT_KEY;
use crate::otlp::{SPAN, text_array, tidy, write_attribute};
use crate::reader::Opened;
use crate::spans::Render;

/// The span attribute in which Jaeger keeps warnings.
pub(super) const WARNINGS: &str = "@jaeger@warnings";

/// Puts each gap on the span under which it belongs, and all of them on one *top* span. The best candidate for that is
/// held back to the end, when everything to warn of is known.
pub(super) struct Warned<R> {
    inner: R,
    outline: Outline,
    /// The service and operation of the request's entry.
    entry: (Text, Text),
    /// Each with its parent span.
    warnings: Vec<(u64, String)>,
    top: Option<(Rank, Arc<Source>, Vec<u8>)>,
    /// How many more spans it writes besides the top one, and whether it has left any out.
    room: usize,
    is_cut: bool,
}

/// Whether a span has no parent, whether it is named like the entry, and how long it is. The greatest is the top.
type Rank = (bool, bool, Option<u64>);

impl<R: Render> Warned<R> {
    /// It writes at most `most_spans`, the top one among them.
    pub fn new(opened: &Opened, also: Option<&str>, most_spans: usize, inner: R) -> Self {
        let warnings = opened.warnings().chain(also.map(|text| (0, text.to_owned()))).collect();
        let entry = (opened.evidence.headline.service.clone(), opened.evidence.headline.operation.clone());
        Self { inner, outline: opened.outline, entry, warnings, top: None, room: most_spans - 1, is_cut: false }
    }

    fn take_room(&mut self) -> bool {
        self.is_cut |= self.room == 0;
        self.room = self.room.saturating_sub(1);
        !self.is_cut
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
            let doubt = self.outline.doubt().map(|doubt| doubt.name());
            let marks = [
                (VERDICT_KEY, Some(self.outline.verdict.name())),
                (DOUBT_KEY, doubt),
                super::class_mark(&self.outline),
            ];
            for (key, text) in marks.into_iter().filter_map(|(key, text)| Some((key, text?))) {
                write_attribute(span.to_mut(), 9, key, (1, Value::Bytes(text.as_bytes())));
            }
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
            let is_entry = source.service == self.entry.0 && head.name == self.entry.1.as_bytes();
            let rank = (parent_of(&head, span).is_none(), is_entry, head.duration_ns());
            if self.top.as_ref().is_none_or(|(best, ..)| rank > *best) {
                let former = self.top.replace((rank, source.clone(), span.to_vec()));
                if let Some((_, source, span)) = former.filter(|_| self.take_room()) {
                    self.write(&source, &span, false, out);
                }
            } else if !self.take_room() {
                continue;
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
        if self.is_cut {
            self.warnings.push((0, "a search shows only the start of a large trace: open it by its ID".into()));
        }
        if let Some((_, source, span)) = self.top.take() {
            self.write(&source, &span, true, out);
        }
        self.inner.close(more, out);
    }
}
