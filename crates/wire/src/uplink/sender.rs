//! The agent's side of a link.

use std::sync::Arc;

use backtrail_model::Source;
use backtrail_model::plain::append;
use backtrail_model::proto::varint_len;
use backtrail_model::record::{self, Body, HEADER_LEN};
use backtrail_pack::parts::{Batcher, Placement};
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
    /// The batches that its stubs name, and that have yet to commit.
    unplaced: Vec<u32>,
    /// Those that have committed, for the next frame.
    placed: Vec<(u32, Placement)>,
}

impl Shared {
    pub fn place(&mut self, batch: u32, placement: Placement) {
        self.placed.extend(self.unplaced.extract_if(.., |&mut named| named == batch).map(|_| (batch, placement)));
    }

    /// Whether a batch that its stubs name has yet to commit.
    pub fn has_unplaced(&self) -> bool {
        !self.unplaced.is_empty()
    }

    /// Whether the next frame will say where a batch lies.
    pub fn has_placed(&self) -> bool {
        !self.placed.is_empty()
    }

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
        self.encode_uploading(codec, (shared, None), messages, out);
    }

    /// The same, but with a batcher the spans go into its open batch.
    pub fn encode_uploading(
        &mut self,
        codec: &mut Codec,
        (shared, mut batcher): (&mut Shared, Option<&mut Batcher>),
        messages: &mut Vec<ToCoordinator>,
        out: &mut Vec<u8>,
    ) {
        codec.batch(out, |batch| {
            batch.compress = !messages.iter().any(|message| matches!(message, ToCoordinator::Piece(_)));
            shared.placed.drain(..).for_each(|(number, placement)| batch.push(&Received::Placed(number, placement)));
            for message in messages.drain(..) {
                if let ToCoordinator::Source { number, source } = &message {
                    shared.sources.insert(*number, source.clone());
                }
                match message {
                    ToCoordinator::Piece(piece) => self.send_piece(piece, shared, batcher.as_deref_mut(), batch),
                    message => batch.push(&Received::Message(message)),
                }
            }
        });
    }

    fn send_piece(&mut self, piece: Piece, shared: &mut Shared, batcher: Option<&mut Batcher>, batch: &mut Batch<'_>) {
        if shared.template_bytes > MOST_TEMPLATE_BYTES {
            (shared.numbers, shared.definer, shared.template_bytes) = Default::default();
            batch.push(&Received::NoTemplates);
        }
        let is_uploaded = batcher.is_some();
        self.write_groups(&piece, shared, batcher, batch);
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
        let parcel = Parcel { label, facts, digest, groups };
        batch.push(&if is_uploaded { Received::Stubs(parcel) } else { Received::Piece(parcel) });
        for buffer in &mut self.buffers {
            buffer.clear();
            buffer.shrink_to(KEPT_BYTES);
        }
    }

    fn write_groups(
        &mut self,
        piece: &Piece,
        shared: &mut Shared,
        mut batcher: Option<&mut Batcher>,
        batch: &mut Batch<'_>,
    ) {
        let ([_, _, groups, bytes, scratch], nowhere) = (&mut self.buffers, Source::default());
        let (mut templated, mut values) = (piece.templated.spans.iter().peekable(), &piece.templated.values[..]);
        let mut offset = 0;
        let spans = record::records(&piece.records).flatten().filter_map(|(record, whole)| {
            offset += whole.len();
            let Body::Span(span) = record.body else { return None };
            Some(((record.header.visit, record.header.source), offset - whole.len(), span))
        });
        let mut spans = spans.peekable();
        while let Some(&((visit, source), ..)) = spans.peek() {
            let (mut group, mut writer) = (Group { visit, source, ..Group::default() }, group::Writer::default());
            let mut compress = false;
            while let Some((_, start, span)) = spans.next_if(|&(key, ..)| key == (visit, source)) {
                let before = bytes.len();
                match templated.next_if(|&&(place, ..)| place == start) {
                    Some((_, template, len)) => {
                        let number = match &mut batcher {
                            Some(batcher) => batcher.template_number(template),
                            None => shared.number(template, scratch, batch),
                        };
                        writer.values(number, values.split_off(..*len).expect("it has its values"), scratch, bytes);
                    }
                    None => {
                        writer.plain(span, bytes);
                        compress = true;
                    }
                }
                if let Some(batcher) = &mut batcher {
                    batcher.add_terms(shared.sources.get(&source).map_or("", |source| &source.service), span);
                }
                compress |= bytes.len() - before > WORTH_COMPRESSING;
                group.count += 1;
                group.size += (1 + varint_len(span.len() as u64) + span.len()) as u32;
            }
            match &mut batcher {
                Some(batcher) => {
                    let source = shared.sources.get(&source).map_or(&nowhere, |source| source);
                    batcher.add_part(source, group.count, bytes, compress);
                    shared.unplaced.extend(Some(batcher.open().0).filter(|open| shared.unplaced.last() != Some(open)));
                }
                None => batch.compress |= compress,
            }
            append(&Group { bytes, ..group }, groups);
            bytes.clear();
        }
    }
}
