//! Writing a [listing](super).

use std::ops::Range;
use std::sync::Arc;

use backtrail_model::proto::write_varint;
use backtrail_model::{GroupHead, plain};
use foldhash::HashMap;
use serde_bytes::Bytes;

use super::echoes::{Finder, Spans};
use super::heads::{Context, Head};
use super::sources::ListedSource;
use crate::{Item, LinkOrigin};

/// Writes the listing of one block after another, reusing its buffers.
#[derive(Default)]
pub struct Lister {
    sources: Sources,
    first_start: Option<u64>,
    entry: OpenEntry,
    /// The entries ended so far in this block.
    entries: usize,
    evidence: Vec<u8>,
    pub codes: Vec<u8>,
    pub noise: Vec<u8>,
    finder: Finder,
}

#[derive(Default)]
struct OpenEntry {
    context: Context,
    heads: Vec<Head>,
    /// Of the open group's heads.
    links: Vec<u8>,
    codes: Vec<u8>,
    literals: Vec<u8>,
    noise_from: usize,
}

#[derive(Default)]
struct Sources {
    /// By an origin's address. A link's groups share their origins.
    known: HashMap<usize, Known>,
    terms: Vec<u64>,
    /// By a pattern's address, its place in `patterns`.
    pattern_numbers: HashMap<usize, usize>,
    patterns: Vec<Arc<[u8]>>,
    text: Vec<u8>,
    /// Where `text` has each source's names.
    names: Vec<Range<usize>>,
    host_ids: Vec<u64>,
}

struct Known {
    number: u32,
    /// Where its hashes are in [`Sources::terms`].
    terms: Range<usize>,
    /// The last entry that was given those hashes.
    entry: Option<usize>,
}

impl Lister {
    pub fn begin_block(&mut self) {
        let Sources { known, terms, pattern_numbers, patterns, text, names, host_ids } = &mut self.sources;
        known.clear();
        pattern_numbers.clear();
        patterns.clear();
        names.clear();
        [terms, host_ids].into_iter().for_each(Vec::clear);
        [text, &mut self.evidence, &mut self.codes, &mut self.noise].into_iter().for_each(Vec::clear);
        (self.first_start, self.entries) = (None, 0);
    }

    /// Its groups must be added next.
    pub fn begin_entry(&mut self, groups: usize) {
        let OpenEntry { context, heads, links, codes, literals, noise_from } = &mut self.entry;
        (*context, *noise_from) = (Context::starting_at(self.first_start.unwrap_or(0)), self.noise.len());
        heads.clear();
        [links, &mut *codes, literals].into_iter().for_each(Vec::clear);
        write_varint(codes, groups as u64);
    }

    /// Returns the number of the group's source, and adds the hashes of that source's terms to `terms`, once for each entry.
    /// The origin must live until the block is finished.
    #[inline]
    pub fn begin_group(&mut self, group: &GroupHead, terms: &mut Vec<u64>) -> u32 {
        let sources = &mut self.sources;
        let known = sources.known.entry(Arc::as_ptr(&group.origin).addr()).or_insert_with(|| {
            let (number, start) = (sources.names.len() as u32, sources.terms.len());
            let ListedSource { pattern, names, host_id, terms } = match LinkOrigin::of(group) {
                Some(origin) => &origin.listed,
                None => &ListedSource::new(group.origin.source()),
            };
            let pattern = *sources.pattern_numbers.entry(Arc::as_ptr(pattern).addr()).or_insert_with(|| {
                sources.patterns.push(Arc::clone(pattern));
                sources.patterns.len() - 1
            });
            write_varint(&mut sources.text, pattern as u64);
            sources.names.push(sources.text.len()..sources.text.len() + names.len());
            sources.text.extend_from_slice(names);
            sources.host_ids.push(*host_id);
            sources.terms.extend_from_slice(terms);
            Known { number, terms: start..sources.terms.len(), entry: None }
        });
        if known.entry.replace(self.entries) != Some(self.entries) {
            terms.extend_from_slice(&sources.terms[known.terms.clone()]);
        }
        known.number
    }

    #[inline(always)]
    pub fn add_head(&mut self, head: Head) {
        if self.first_start.is_none() {
            (self.first_start, self.entry.context) = (Some(head.start), Context::starting_at(head.start));
        }
        self.entry.links.push(self.entry.context.write(head, &mut self.noise));
        self.entry.heads.push(head);
    }

    #[inline]
    pub fn end_group(&mut self, source: u32, spans: u32, rows: usize) {
        let OpenEntry { links, codes, .. } = &mut self.entry;
        let is_irregular = [rows, links.len()] != [spans as usize; 2];
        write_varint(codes, source.into());
        write_varint(codes, 2 * u64::from(spans) + u64::from(is_irregular));
        if is_irregular {
            plain::append(&(rows, links.len()), codes);
        }
        codes.append(links);
    }

    pub fn end_entry(&mut self, item: Item<'_>) {
        let (OpenEntry { heads, codes, literals, noise_from, .. }, text_from) = (&mut self.entry, self.evidence.len());
        let spans = Spans { heads, names: &self.sources.names, text: &self.sources.text };
        let evidence = item.seal().map(|seal| {
            self.finder.split(&seal.skeleton, (spans, &self.sources.host_ids), codes, literals);
            let times = (seal.as_of_unix_us, seal.watched_until_unix_us);
            (&seal.gaps, (&seal.triggers, &seal.trigger_count), &seal.headline, times, Bytes::new(literals))
        });
        plain::append(&evidence, &mut self.evidence);
        let lens = (self.evidence.len() - text_from, self.noise.len() - *noise_from);
        plain::append(&(lens, Bytes::new(codes)), &mut self.codes);
        self.entries += 1;
    }

    /// Appends the listing's text.
    pub fn finish(&self, out: &mut Vec<u8>) {
        let Sources { patterns, text, names, .. } = &self.sources;
        plain::append(&(self.first_start.unwrap_or(0), patterns.len()), out);
        patterns.iter().for_each(|pattern| plain::append(&Bytes::new(pattern), out));
        plain::append(&names.len(), out);
        out.extend_from_slice(text);
        out.extend_from_slice(&self.evidence);
    }
}

#[test]
fn a_source_gives_its_terms_once_to_each_entry() {
    let source = backtrail_model::Source { host: "h".into(), service: "s".into(), ..Default::default() };
    let group = GroupHead { origin: Arc::new(source), count: 0, size: 0 };
    let (trace, attempt, class) = (Default::default(), Default::default(), backtrail_model::Class::Error);
    let chunk = backtrail_model::Chunk { trace, attempt, class, index: 0, spans: Default::default() };
    let mut lister = Lister::default();
    lister.begin_block();
    let [few, many] = [1, 1000].map(|groups| {
        let mut terms = Vec::new();
        lister.begin_entry(groups);
        (0..groups).for_each(|_| _ = lister.begin_group(&group, &mut terms));
        lister.end_entry(Item::Chunk(&chunk));
        terms.len()
    });
    assert!(few > 0 && many == few, "{few} terms, and then {many}");
}
