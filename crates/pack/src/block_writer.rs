//! Writing [blocks](crate::block).

use backtrail_model::plain;
use backtrail_model::proto::{Value, write_field};
use backtrail_span::group::{self, Fixed};

use crate::block::OtlpParts;
use crate::compress::Compressor;
use crate::listing::{Head, Lister};
use crate::origin::Upcoming;
use crate::rows::RowWriter;
use crate::spans::Splitter;
use crate::{Effort, Extent, Item, LinkOrigin, section, words};

/// Writes one block after another, reusing its buffers.
#[derive(Default)]
pub struct BlockWriter {
    lister: Lister,
    splitter: Splitter,
    rows: RowWriter,
    words: words::Encoder,
    /// The streams that are compressed: the shape, the words' codes, and the listing's text with the letters.
    streams: [Vec<u8>; 3],
    compressor: Compressor,
    /// For each of those streams and for the listing's codes; see [`Compressor::append`].
    rests: [u8; 4],
}

impl BlockWriter {
    pub fn begin(&mut self) {
        self.lister.begin_block();
        self.splitter.begin_block();
        self.rows.begin_block();
    }

    /// Adds an entry, and returns the hashes of its spans' terms. `None` if some values do not fit their template.
    /// Without `templates`, values are stored as OTLP.
    pub fn add(&mut self, item: Item<'_>, mut templates: Option<&mut Upcoming<'_>>) -> Option<&mut Vec<u64>> {
        self.lister.begin_entry(item.spans().groups().len());
        self.splitter.begin_entry();
        self.rows.begin_entry();
        for (head, bytes) in item.spans().groups() {
            let source = self.lister.begin_group(head, self.splitter.terms());
            let rows = match LinkOrigin::of(head).zip(templates.as_deref_mut()) {
                Some((origin, templates)) => self.add_values((origin, source), bytes, templates)?,
                None => {
                    self.add_otlp(&head.origin.source().service, |out| head.origin.append_otlp(bytes, out));
                    1
                }
            };
            self.lister.end_group(source, head.count, rows);
        }
        self.lister.end_entry(item);
        Some(self.splitter.terms())
    }

    /// Adds a row for each span of a link's group, and returns their number.
    fn add_values(
        &mut self,
        (origin, source): (&LinkOrigin, u32),
        group: &[u8],
        templates: &mut Upcoming<'_>,
    ) -> Option<usize> {
        let (mut last, mut count) = (Fixed::default(), 0);
        for span in group::spans(group) {
            count += 1;
            if span.template.is_none() {
                self.add_otlp(origin.service(), |out| write_field(out, 2, Value::Bytes(span.body)));
                continue;
            }
            let values = span.unfold(last)?;
            let duration = self.rows.add((templates.take()?, origin), values, self.splitter.terms())?;
            last = values.0;
            self.lister.add_head(Head { id: last.id, parent: last.parent, start: last.start, duration, source });
        }
        Some(count)
    }

    #[inline(never)]
    fn add_otlp(&mut self, service: &str, append: impl FnOnce(&mut Vec<u8>)) {
        self.rows.add_plain(self.splitter.add(service, append));
    }

    pub fn finish(&mut self, effort: Effort, out: &mut Vec<u8>) -> Extent {
        self.streams.iter_mut().for_each(Vec::clear);
        let ([shape, codes, listed], otlp, rows) = (&mut self.streams, self.splitter.finish(), self.rows.finish());
        shape.extend_from_slice(otlp.shape);
        shape.extend_from_slice(rows.shape);
        self.lister.finish(listed);
        let (text, joined) = (otlp.text.1.iter().map(ExactSizeIterator::len).sum(), self.splitter.len());
        plain::append(&OtlpParts { shape: otlp.shape.len(), text, noise: otlp.noise.len(), joined }, listed);
        self.words.encode([otlp.text, rows.text], codes, listed);
        section::write(out, |out| {
            out.push(effort.codec());
            for (stream, rest) in self.streams.iter().chain([&self.lister.codes]).zip(&mut self.rests) {
                self.compressor.append(stream, effort, rest, out);
            }
            out.extend_from_slice(&self.lister.noise);
            out.extend_from_slice(otlp.noise);
            out.extend_from_slice(rows.noise);
        })
    }
}
