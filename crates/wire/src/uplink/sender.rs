//! The agent's side of a link.

use std::sync::Arc;

use backtrail_model::Source;
use backtrail_model::plain::append;
use backtrail_model::proto::varint_len;
use backtrail_model::record::{self, Body, HEADER_LEN};
use backtrail_rules::Redactor;
use backtrail_span::{Definer, Template, group};
use foldhash::HashMap;

use super::gather::Gatherer;
use super::{Group, Label, MOST_TEMPLATE_BYTES, Parcel, Received};
use crate::frame::{Batch, Codec};
use crate::link::{Piece, ToCoordinator};

/// A buffer that has grown past this is cut back after each piece.
const KEPT_BYTES: usize = 256 << 10;
/// Values are mostly IDs, which do not shrink. A frame is compressed only for a span that is longer than this.
const WORTH_COMPRESSING: usize = 512;

/// What one connection has been sent. A new connection starts from the default.
#[derive(Debug, Default)]
pub struct Shared {
    sources: HashMap<u32, Box<Source>>,
    /// By [`Template::id`].
    numbers: HashMap<u64, (Arc<Template>, u32)>,
    definer: Definer,
    template_bytes: usize,
}

impl Shared {
    /// Defines the template if the connection lacks it.
    fn number(&mut self, template: &Arc<Template>, scratch: &mut Vec<u8>, batch: &mut Batch<'_>) -> u32 {
        let is_it = |(sent, _): &&(Arc<Template>, u32)| sent == template;
        if let Some(&(_, number)) = self.numbers.get(&template.id()).filter(is_it) {
            return number;
        }
        scratch.clear();
        let number = self.definer.define(template, scratch);
        batch.compress |= scratch.len() > WORTH_COMPRESSING;
        batch.push(&Received::Template(scratch));
        self.numbers.insert(template.id(), (Arc::clone(template), number));
        self.template_bytes += template.as_bytes().len();
        number
    }
}

/// One serves all of an agent's links, and reuses its buffers.
#[derive(Debug, Default)]
pub struct Sender {
    gatherer: Gatherer,
    digests: backtrail_digest::Builder,
    buffers: [Vec<u8>; 5],
}

impl Sender {
    /// Empties `messages` into frames at the end of `out`.
    pub fn encode(
        &mut self,
        codec: &mut Codec,
        shared: &mut Shared,
        messages: &mut Vec<ToCoordinator>,
        out: &mut Vec<u8>,
    ) {
        codec.batch(out, |batch| {
            batch.compress = !messages.iter().any(|message| matches!(message, ToCoordinator::Piece(_)));
            for message in messages.drain(..) {
                if let ToCoordinator::Source { number, source } = &message {
                    shared.sources.insert(*number, source.clone());
                }
                match message {
                    ToCoordinator::Piece(piece) => self.send_piece(piece, shared, batch),
                    message => batch.push(&Received::Message(message)),
                }
            }
        });
    }

    fn send_piece(&mut self, piece: Piece, shared: &mut Shared, batch: &mut Batch<'_>) {
        if shared.template_bytes > MOST_TEMPLATE_BYTES {
            *shared = Shared { sources: std::mem::take(&mut shared.sources), ..Shared::default() };
            batch.push(&Received::NoTemplates);
        }
        self.write_groups(&piece, shared, batch);
        let Piece { ticket, asks, records, left, crumbs, began_at_ms, newest_at_ms, evicted, is_stored, .. } = piece;
        let ([facts, digest, groups, ..], nowhere, unredacted) =
            (&mut self.buffers, Source::default(), Redactor::default());
        self.gatherer.crumbs.extend(crumbs);
        for (record, bytes) in record::records(&records).flatten() {
            self.gatherer.add(&record, bytes[3], &bytes[HEADER_LEN..]);
            let source = shared.sources.get(&record.header.source).map_or(&nowhere, |source| source);
            // The agent has redacted the record already.
            self.digests.add(&record, source, &unredacted);
        }
        let (longest_loose_ms, record_bytes) = (self.gatherer.finish(facts), records.len() as u32);
        if !records.is_empty() {
            append(&self.digests.take(), digest);
        }
        let label =
            Label { ticket, asks, left, began_at_ms, newest_at_ms, evicted, is_stored, record_bytes, longest_loose_ms };
        batch.push(&Received::Piece(Parcel { label, facts, digest, groups }));
        for buffer in &mut self.buffers {
            buffer.clear();
            buffer.shrink_to(KEPT_BYTES);
        }
    }

    fn write_groups(&mut self, piece: &Piece, shared: &mut Shared, batch: &mut Batch<'_>) {
        let [_, _, groups, bytes, scratch] = &mut self.buffers;
        let (mut templated, mut values) = (piece.templated.spans.iter().peekable(), &piece.templated.values[..]);
        let (mut open, mut writer, mut offset) = (Group::default(), group::Writer::default(), 0);
        let mut close = |open: Group<'_>, bytes: &mut Vec<u8>| {
            if open.count > 0 {
                append(&Group { bytes, ..open }, groups);
            }
            bytes.clear();
        };
        for (record, whole) in record::records(&piece.records).flatten() {
            let start = offset;
            offset += whole.len();
            let (record::Header { visit, source, .. }, Body::Span(span)) = (record.header, record.body) else {
                continue;
            };
            if (open.visit, open.source) != (visit, source) {
                close(std::mem::replace(&mut open, Group { visit, source, ..Group::default() }), bytes);
                writer = group::Writer::default();
            }
            let before = bytes.len();
            match templated.next_if(|&&(place, ..)| place == start) {
                Some((_, template, len)) => {
                    let number = shared.number(template, scratch, batch);
                    writer.values(number, values.split_off(..*len).expect("it has its values"), scratch, bytes);
                }
                None => {
                    writer.plain(span, bytes);
                    batch.compress = true;
                }
            }
            batch.compress |= bytes.len() - before > WORTH_COMPRESSING;
            open.count += 1;
            open.size += (1 + varint_len(span.len() as u64) + span.len()) as u32;
        }
        close(open, bytes);
    }
}
