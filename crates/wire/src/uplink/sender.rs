//! The agent's side of a link.

use std::collections::hash_map::Entry;
use std::sync::{Arc, LazyLock};

use backtrail_digest::Outline;
use backtrail_model::Source;
use backtrail_model::identity::Identifier;
use backtrail_model::plain::append;
use backtrail_model::record::{self, Body, HEADER_LEN, Header, Record, kind};
use backtrail_rules::{Redactor, is_status_key};
use backtrail_span::{Definer, Template, group, timing};
use foldhash::HashMap;

use super::gather::Gatherer;
use super::originals::Original;
use super::{Buffers, Group, Label, MOST_TEMPLATE_BYTES, Parcel, Received};
use crate::frame::{Batch, Codec};
use crate::link::{Piece, ToCoordinator};

/// A buffer that has grown past this is cut back after each piece.
const KEPT_BYTES: usize = 256 << 10;
/// Values are mostly IDs, which do not shrink. A frame is compressed only for a span that is longer than this.
const WORTH_COMPRESSING: usize = 512;

/// What one connection has been sent. A new connection starts from the default.
#[derive(Debug, Default)]
pub struct Shared {
    sources: HashMap<u32, SentSource>,
    templates: SentTemplates,
}

#[derive(Debug, Default)]
struct SentTemplates {
    /// By [`Template::id`].
    defined: HashMap<u64, Defined>,
    definer: Definer,
    bytes: usize,
}

#[derive(Debug, Default)]
struct SentSource {
    source: Source,
    identifier: Identifier,
}

#[derive(Debug)]
struct Defined {
    template: Arc<Template>,
    number: u32,
    /// `None` if the digest has to read each span.
    outline: Option<Outline>,
}

impl SentTemplates {
    /// Defines the template if the connection lacks it.
    #[inline]
    fn define(&mut self, template: &Arc<Template>, scratch: &mut Vec<u8>, batch: &mut Batch<'_>) -> &Defined {
        let entry = match self.defined.entry(template.id()) {
            Entry::Occupied(entry) if entry.get().template == *template => return entry.into_mut(),
            entry => entry,
        };
        scratch.clear();
        let number = self.definer.define(template, scratch);
        batch.compress |= scratch.len() > WORTH_COMPRESSING;
        batch.push(&Received::Template(scratch));
        self.bytes += template.as_bytes().len();
        let outline = template.outline(is_status_key).map(|(name, kind)| Outline::new(name, kind));
        entry.insert_entry(Defined { template: Arc::clone(template), number, outline }).into_mut()
    }
}

/// Writes a piece's groups.
#[derive(Debug, Default)]
struct Groups {
    closed: Vec<u8>,
    open: Group<'static>,
    writer: group::Writer,
    spans: Vec<u8>,
}

impl Groups {
    /// Adds the span that `write` appends. Returns whether it is worth compressing.
    #[inline]
    fn add(&mut self, header: &Header, size: usize, write: impl FnOnce(&mut group::Writer, &mut Vec<u8>)) -> bool {
        if (self.open.visit, self.open.source) != (header.visit, header.source) {
            self.close();
            (self.open.visit, self.open.source) = (header.visit, header.source);
        }
        let before = self.spans.len();
        write(&mut self.writer, &mut self.spans);
        (self.open.count, self.open.size) = (self.open.count + 1, self.open.size + size as u32);
        self.spans.len() - before > WORTH_COMPRESSING
    }

    fn close(&mut self) {
        if self.open.count > 0 {
            append(&Group { bytes: &self.spans, ..self.open }, &mut self.closed);
        }
        (self.open, self.writer) = Default::default();
        self.spans.clear();
    }
}

/// One serves all of an agent's links, and reuses its buffers.
#[derive(Debug, Default)]
pub struct Sender {
    pub buffers: Buffers,
    gatherer: Gatherer,
    digests: backtrail_digest::Builder,
    groups: Groups,
    facts: Vec<u8>,
    digest: Vec<u8>,
    scratch: Vec<u8>,
    no_redaction: Redactor,
}

impl Sender {
    /// For an agent whose machine goes by these names too.
    pub fn on_machine(own_names: Vec<backtrail_model::Text>) -> Self {
        let mut sender = Self::default();
        sender.digests.own_names = own_names;
        sender
    }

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
                if let ToCoordinator::Source { number, source, is_local } = &message {
                    let mut sent = SentSource { source: Source::clone(source), identifier: Identifier::new(source) };
                    if *is_local {
                        // A digest reads the resource only for another machine's name.
                        sent.source.resource.clear();
                    }
                    shared.sources.insert(*number, sent);
                }
                match message {
                    ToCoordinator::Piece(piece) => self.send_piece(piece, shared, batch),
                    message => batch.push(&Received::Message(message)),
                }
            }
        });
    }

    fn send_piece(&mut self, piece: Piece, shared: &mut Shared, batch: &mut Batch<'_>) {
        if shared.templates.bytes > MOST_TEMPLATE_BYTES {
            shared.templates = SentTemplates::default();
            batch.push(&Received::NoTemplates);
        }
        static NOWHERE: LazyLock<SentSource> = LazyLock::new(SentSource::default);
        let (mut templates, mut place) = (piece.templates.iter(), 0);
        let mut source = (u32::MAX, &*NOWHERE);
        for (record, bytes) in record::records(&piece.records).flatten() {
            let original = piece.originals.at(place);
            place += bytes.len();
            if record.body.has_source() && record.header.source != source.0 {
                source = (record.header.source, shared.sources.get(&record.header.source).unwrap_or(&NOWHERE));
            }
            let (source, header, body) = (source.1, &record.header, &bytes[HEADER_LEN..]);
            match record.body {
                Body::Templated { values, .. } => {
                    let template = templates.next().expect("each templated record has its template");
                    let defined = shared.templates.define(template, &mut self.scratch, batch);
                    batch.compress |= self.add_values(header, defined, values, source);
                    continue;
                }
                Body::Span(span) => {
                    self.groups.add(header, span.len(), |writer, out| writer.plain(span, out));
                    batch.compress = true;
                }
                _ => {}
            }
            let Some(original) = original else {
                self.read(&record, (bytes[3], body), source);
                continue;
            };
            self.gatherer.add(&record, (bytes[3], body), source.identifier);
            let (mut body, mut redactor) = (record.body, &self.no_redaction);
            match (original, &mut body) {
                (Original::Span(span, its_redactor), _) => (body, redactor) = (Body::Span(span), its_redactor),
                (Original::Name(name), Body::Begin { operation, .. }) => *operation = name,
                (Original::Name(_), _) => {}
            }
            self.digests.add(&Record { header: *header, body }, &source.source, redactor);
        }
        self.finish(piece, batch);
    }

    /// Gives a record to the facts and the digest.
    #[inline]
    fn read(&mut self, record: &Record<'_>, bytes: (u8, &[u8]), source: &SentSource) {
        self.gatherer.add(record, bytes, source.identifier);
        // The agent has redacted the record already.
        self.digests.add(record, &source.source, &self.no_redaction);
    }

    /// A span is decoded only if its template leaves something in doubt. Returns whether it is worth compressing.
    fn add_values(&mut self, header: &Header, defined: &Defined, values: &[u8], source: &SentSource) -> bool {
        let Defined { template, number, outline } = defined;
        let size = template.as_bytes().len() + values.len();
        let is_long = self.groups.add(header, size, |writer, out| writer.values(*number, values, out));
        match outline.as_ref().filter(|_| !Gatherer::is_marked(header)).zip(timing(values)) {
            Some((outline, timing)) => {
                self.gatherer.add(
                    &Record { header: *header, body: Body::Span(&[]) },
                    (kind::SPAN, &[]),
                    source.identifier,
                );
                self.digests.add_outlined(header.flags, &timing, outline, &source.source);
            }
            None => {
                // Values that cannot be decoded count as an empty span, and readers report them as malformed.
                let mut span = std::mem::take(&mut self.scratch);
                span.clear();
                template.decode(values, &mut span).ok();
                self.read(&Record { header: *header, body: Body::Span(&span) }, (kind::SPAN, &span), source);
                self.scratch = span;
            }
        }
        is_long
    }

    fn finish(&mut self, piece: Piece, batch: &mut Batch<'_>) {
        let record_bytes = piece.size() as u32;
        let Piece { ticket, asks, left, crumbs, began_at_ms, newest_at_ms, evicted, is_stored, is_repeat, .. } = piece;
        let Self { gatherer, digests, groups, facts, digest, scratch, .. } = self;
        gatherer.crumbs.extend(crumbs);
        piece.deliveries.into_iter().for_each(|visit| gatherer.note_consumer(visit));
        let longest_loose_ms = gatherer.finish(facts);
        if record_bytes > 0 {
            digests.finish(digest);
        }
        groups.close();
        let label = Label {
            ticket,
            asks,
            left,
            began_at_ms,
            newest_at_ms,
            evicted,
            evicted_as_stored: piece.evicted_as_stored,
            is_stored,
            is_repeat,
            record_bytes,
            longest_loose_ms,
        };
        let links = Vec::from_iter(piece.links.iter().flat_map(|trace| trace.0));
        batch.push(&Received::Piece(Parcel { label, facts, digest, groups: &groups.closed, links: &links }));
        self.buffers.give_back(piece.records);
        for buffer in [facts, digest, scratch, &mut groups.closed, &mut groups.spans] {
            buffer.clear();
            buffer.shrink_to(KEPT_BYTES);
        }
    }
}
