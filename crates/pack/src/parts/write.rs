//! Building an agent's batches, and its dictionary.

use std::sync::Arc;

use backtrail_model::Source;
use backtrail_model::plain::append;
use backtrail_model::proto::Value;
use backtrail_span::{Definer, Template};
use bytes::Bytes;
use foldhash::HashMap;

use super::{Address, Definition, Placement, Start, write_section};
use crate::note::{TERM_BYTES, to_short};
use crate::{Extent, term};

/// A dictionary that has grown past this is left, and the next batch starts another.
const MOST_DICTIONARY_BYTES: usize = 1 << 20;

/// Committed pages in order, each with the length of the definitions up to its end.
type Pages = Vec<(Address, usize)>;

#[derive(Debug, Default)]
struct Dictionary {
    generation: u32,
    sources: HashMap<Arc<Source>, u32>,
    /// By [`Template::id`].
    templates: HashMap<u64, (Arc<Template>, u32)>,
    definer: Definer,
    weight: usize,
    definitions: Vec<u8>,
    pages: Pages,
}

fn end_of(pages: &[(Address, usize)]) -> usize {
    pages.last().map_or(0, |&(_, end)| end)
}

/// Parts that leave together. Any store node may be given them, any number of times.
#[derive(Debug)]
pub struct Batch {
    pub number: u32,
    pub bytes: Bytes,
    generation: u32,
    pages: Pages,
    /// The page that it has itself, after `pages`.
    own_page: Option<(Extent, usize)>,
}

#[derive(Debug, Default)]
pub struct Batcher {
    dictionary: Dictionary,
    number: u32,
    open: Vec<u8>,
    terms: Vec<u32>,
    scratch: Vec<u8>,
}

impl Batcher {
    /// The number and length of the batch that is being filled.
    pub fn open(&self) -> (u32, usize) {
        (self.number, self.open.len())
    }

    pub fn template_number(&mut self, template: &Arc<Template>) -> u32 {
        let Dictionary { templates, definer, definitions, weight, .. } = &mut self.dictionary;
        if let Some(&(_, number)) = templates.get(&template.id()).filter(|(known, _)| known == template) {
            return number;
        }
        self.scratch.clear();
        let number = definer.define(template, &mut self.scratch);
        append(&Definition::Template(&self.scratch), definitions);
        templates.insert(template.id(), (Arc::clone(template), number));
        *weight += template.as_bytes().len();
        number
    }

    fn source_number(&mut self, source: &Source) -> u32 {
        let Dictionary { sources, definitions, weight, .. } = &mut self.dictionary;
        sources.get(source).copied().unwrap_or_else(|| {
            let (source, number, before) = (Arc::new(source.clone()), sources.len() as u32, definitions.len());
            append(&Definition::Source(Arc::clone(&source)), definitions);
            *weight += definitions.len() - before;
            sources.insert(source, number);
            number
        })
    }

    /// Notes the search terms of one of the next part's spans, which is given as OTLP.
    pub fn add_terms(&mut self, service: &str, span: &[u8]) {
        let mut add = |term: term::Term<'_>| self.terms.push(to_short(term.hash()));
        term::of_group_field(service.as_bytes(), (2, Value::Bytes(span)), &mut add);
    }

    /// Adds a part, and replaces `group` with its [`super::Stub`].
    pub fn add_part(&mut self, source: &Source, count: u32, group: &mut Vec<u8>, compress: bool) {
        let source = self.source_number(source);
        self.scratch.clear();
        append(&(source, count), &mut self.scratch);
        self.scratch.append(group);
        let extent = write_section(&self.scratch, compress, &mut self.open);
        append(&(self.number, extent), group);
        self.terms.sort_unstable();
        self.terms.dedup();
        self.terms.drain(..).for_each(|short| group.extend_from_slice(&short.to_le_bytes()[..TERM_BYTES]));
    }

    /// Ends the open batch, which must have a part.
    ///
    /// A new page takes in the last ones until each is over twice the next, so a reader needs only a few pages, and a
    /// definition is written only a few times.
    pub fn cut(&mut self) -> Batch {
        let Dictionary { generation, definitions, pages, .. } = &self.dictionary;
        let (mut pages, end) = (pages.clone(), definitions.len());
        let own_page = (end_of(&pages) < end).then(|| {
            while let Some((&(_, last_end), before)) = pages.split_last()
                && last_end - end_of(before) <= 2 * (end - last_end)
            {
                pages.pop();
            }
            self.scratch.clear();
            append(&pages.iter().map(|&(address, _)| address).collect::<Vec<_>>(), &mut self.scratch);
            self.scratch.extend_from_slice(&definitions[end_of(&pages)..]);
            (write_section(&self.scratch, true, &mut self.open), end)
        });
        let bytes = Bytes::copy_from_slice(&self.open);
        let batch = Batch { number: self.number, bytes, generation: *generation, pages, own_page };
        self.open.clear();
        self.number = self.number.wrapping_add(1);
        if self.dictionary.weight > MOST_DICTIONARY_BYTES {
            self.dictionary = Dictionary { generation: batch.generation.wrapping_add(1), ..Dictionary::default() };
        }
        batch
    }

    /// The store has committed a batch, so later ones can build on its page.
    pub fn committed(&mut self, Batch { generation, mut pages, own_page, .. }: Batch, start: Start) -> Placement {
        pages.extend(own_page.map(|(extent, end)| (start.address(extent), end)));
        let &(page, end) = pages.last().expect("a part has a source");
        if generation == self.dictionary.generation && end > end_of(&self.dictionary.pages) {
            self.dictionary.pages = pages;
        }
        Placement { start, page }
    }
}
