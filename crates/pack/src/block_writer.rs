//! Writing [blocks](crate::block).

use std::collections::BinaryHeap;

use backtrail_model::fetch::fetch;
use backtrail_model::proto::Value;
use backtrail_model::{SpanGroup, plain};
use backtrail_span::group;
use xxhash_rust::xxh3::xxh3_64;

use crate::compress::Compressor;
use crate::listing::Lister;
use crate::term::{self, Term};
use crate::{DictionaryPlace, Effort, Extent, Item, Lexicon, Templates, section};

/// Of an entry's groups or spans.
const MOST_FETCHED: usize = 64;

/// How one pack names its templates.
#[derive(Clone, Copy)]
pub(crate) struct Naming<'a> {
    pub lexicon: &'a Lexicon,
    pub dictionary: Option<DictionaryPlace>,
    /// The lexicon had so many templates before this pack.
    pub old: u32,
}

impl Naming<'_> {
    fn first_undefined(&self) -> u32 {
        self.dictionary.map_or(0, |dictionary| dictionary.count)
    }
}

/// Writes blocks, reusing its buffers.
#[derive(Default)]
pub(crate) struct BlockWriter {
    lister: Lister,
    spans: Vec<u8>,
    /// The templates that the dictionary lacks, with repeats.
    undefined: BinaryHeap<u32>,
    terms: Vec<u64>,
    buffers: [Vec<u8>; 2],
    compressor: Compressor,
    /// For each stream; see [`Compressor::append`].
    rests: [u8; 3],
}

impl BlockWriter {
    pub fn begin(&mut self, entries: usize) {
        self.lister.begin_block(entries);
        self.spans.clear();
    }

    /// Adds an entry, and returns the hashes of its spans' terms, with repeats. `next` is fetched into the cache
    /// meanwhile: spans have waited since another core wrote them, and each group lies apart.
    pub fn add(&mut self, item: Item<'_>, next: &[SpanGroup], naming: Naming<'_>) -> &mut Vec<u64> {
        self.lister.begin_entry(item);
        self.terms.clear();
        Templates::fetch_for(item.spans(), MOST_FETCHED);
        let mut ahead = next.iter().take(MOST_FETCHED);
        for group in item.spans() {
            ahead.next().inspect(|group| fetch_group(group));
            let before = self.spans.len();
            if let Some(templates) = Templates::of(group) {
                self.add_compact(group, templates, naming);
            } else {
                term::of_spans(group, &mut |term: Term<'_>| self.terms.push(term.hash()));
                self.spans.extend_from_slice(&group.bytes);
            }
            self.lister.add(group, self.spans.len() - before, &mut self.terms);
        }
        ahead.for_each(fetch_group);
        &mut self.terms
    }

    /// Copies the spans' values, and gives their templates the lexicon's numbers in place of the link's.
    fn add_compact(&mut self, group: &SpanGroup, templates: &Templates, naming: Naming<'_>) {
        let (service, first_undefined) = (group.source.service.as_bytes(), naming.first_undefined());
        let service_hash = xxh3_64(service);
        for mut span in group::spans(&group.bytes) {
            let known = span.template.and_then(|number| templates.get(number));
            span.template = known.map(|known| naming.lexicon.number(known));
            self.undefined.extend(span.template.filter(|&number| number >= first_undefined));
            span.append_to(&mut self.spans);
            known.inspect(|known| known.terms.add_to(service_hash, &mut self.terms));
            let each = &mut |term: Term<'_>| self.terms.push(term.hash());
            match known.zip(span.rest()) {
                // Malformed values are stored all the same, and have only the terms up to their fault.
                Some((known, rest)) => {
                    known
                        .template
                        .variables(rest, &mut self.buffers[0], |part| term::of_part(service, part, each))
                        .ok();
                }
                None => term::of_group_field(service, (2, Value::Bytes(span.body)), each),
            }
        }
    }

    /// Returns the block's place, and the bytes of definitions that an up-to-date dictionary would have saved.
    pub fn finish(&mut self, effort: Effort, naming: Naming<'_>, out: &mut Vec<u8>) -> (Extent, usize) {
        self.buffers.iter_mut().for_each(Vec::clear);
        let [listed, definitions] = &mut self.buffers;
        self.lister.finish(listed);
        let repeated = naming.lexicon.write(&mut self.undefined, naming.first_undefined()..naming.old, definitions);
        let extent = section::write(out, |out| {
            out.push(effort.codec());
            plain::append(&naming.dictionary, out);
            for (stream, rest) in [&*listed, &*definitions, &self.spans].into_iter().zip(&mut self.rests) {
                self.compressor.append(stream, effort, rest, out);
            }
        });
        (extent, repeated)
    }
}

fn fetch_group(SpanGroup { source, bytes, .. }: &SpanGroup) {
    fetch(&source.resource[..]);
    fetch(&source.scope[..]);
    fetch(&bytes[..]);
}
