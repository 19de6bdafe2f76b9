//! A pin's own copy of the redactor, which has learnt the values that the trace's spans hide.

use backtrail_model::record::{Body, Record};
use backtrail_rules::{Judge, Redactor};
use backtrail_span::Learner;
use smallvec::SmallVec;

use super::pin::Pin;
use super::plain_spans::{is_plain, template_if_nothing_is_hidden};
use super::sources::{Held, Sources};
use super::templates::span_of;
use crate::pool::Pool;

/// Of the records that have come since the last reading, about this many bytes are read, so that a giant trace is not held up.
/// They are the newest, since a span ends after its children.
pub const MOST_READ_BYTES: usize = 512 << 10;
const MOST_READ_AGAIN: u64 = 16 << 10;

#[derive(Debug)]
pub struct PinRedactor {
    pub redactor: Redactor,
    /// The versions of the rules and of the pin at the last reading.
    rules: u32,
    version: u64,
    /// Only the last part can grow, so the others are read once.
    parts_read: usize,
    /// The number and the generation of each source that it has learnt, in order.
    sources: SmallVec<[(u32, u32); 4]>,
}

impl PinRedactor {
    pub fn learn_source(&mut self, number: u32, held: &Held) {
        if !held.is_plain
            && let Err(place) = self.sources.binary_search(&(number, held.generation))
        {
            self.sources.insert(place, (number, held.generation));
            self.redactor.learn_source(&held.source);
        }
    }
}

impl Pin {
    /// Whether it has learnt no value, and is quickly read again. It then needs a redactor only for a record that is not [plain](is_plain).
    pub fn may_be_plain(&self, judge: &Judge) -> bool {
        self.redactor.is_none() && self.records.bytes <= MOST_READ_AGAIN && judge.redactor().changes_only_by_key()
    }

    /// A small piece that has been sent need not keep a redactor that has learnt nothing.
    pub fn drop_idle_redactor(&mut self) {
        self.redactor.take_if(|own| self.records.bytes <= MOST_READ_AGAIN && own.redactor.changes_only_by_key());
    }

    /// Brings the pin's redactor up to date, if anything is redacted. Returns the bytes that it read.
    pub fn learn_hidden_values(
        &mut self,
        judge: &Judge,
        templates: &Learner,
        sources: &Sources,
        pool: &mut Pool,
    ) -> usize {
        self.redactor.take_if(|own| own.rules != judge.version());
        if judge.redactor().is_empty() || self.redactor.as_ref().is_some_and(|own| own.version == self.records.version)
        {
            return 0;
        }
        let is_plain_part = |extent| {
            pool.log.read(&pool.memory, extent, self.trace).all(|(Record { header, body }, _)| {
                is_plain(templates, body, sources.get(header.source).filter(|_| body.has_source()), judge.redactor())
            })
        };
        if self.may_be_plain(judge) && self.records.parts.iter().filter_map(|part| part.extent).all(is_plain_part) {
            return self.records.bytes as usize;
        }
        let new = || PinRedactor {
            redactor: judge.redactor().clone(),
            rules: judge.version(),
            version: 0,
            parts_read: 0,
            sources: SmallVec::new(),
        };
        let (own, mut read) = (self.redactor.get_or_insert_with(|| Box::new(new())), 0);
        for extent in self.records.parts[own.parts_read..].iter().rev().filter_map(|part| part.extent) {
            if read >= MOST_READ_BYTES {
                break;
            }
            for (record, bytes) in pool.log.read(&pool.memory, extent, self.trace) {
                read += bytes.len();
                let number = record.header.source;
                if let Some(held) = sources.get(number).filter(|_| record.body.has_source()) {
                    own.learn_source(number, held);
                }
                if let Body::Templated { template, values } = record.body
                    && template_if_nothing_is_hidden(templates, template, values, &own.redactor).is_some()
                {
                    continue;
                }
                span_of(templates, record.body).into_iter().for_each(|span| own.redactor.learn(&span));
            }
        }
        (own.version, own.parts_read) = (self.records.version, self.records.parts.len().saturating_sub(1));
        read
    }
}
