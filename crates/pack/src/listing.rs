//! All of a block's entries but their spans' bytes.
//!
//! It is postcard: the block's sources, and then each entry's evidence and groups.

use std::ops::Range;
use std::sync::Arc;

use backtrail_model::{Source, SpanGroup, plain};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use crate::term::{self, Term};
use crate::{Evidence, Item};

#[derive(Deserialize)]
pub struct Listing<E = Evidence, G = Group> {
    pub sources: Vec<Arc<Source>>,
    pub entries: Vec<(Option<E>, Vec<G>)>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Group {
    pub source: u32,
    pub count: u32,
    /// Of its bytes in the block.
    pub len: u32,
    /// Its length as OTLP, if it is compact.
    pub size: Option<u32>,
}

impl Listing {
    pub fn span_bytes(&self) -> usize {
        self.entries.iter().flat_map(|(_, groups)| groups).map(|group| group.len as usize).sum()
    }
}

/// Writes the listing of one block after another, reusing its buffers.
#[derive(Default)]
pub struct Lister {
    /// By a source's address, its number and where its hashes are in `terms`. A link's groups share their sources.
    known: HashMap<usize, (u32, Range<usize>)>,
    terms: Vec<u64>,
    sources: Vec<u8>,
    entries: Vec<u8>,
}

impl Lister {
    pub fn begin_block(&mut self, entries: usize) {
        self.known.clear();
        self.terms.clear();
        self.sources.clear();
        self.entries.clear();
        plain::append(&entries, &mut self.entries);
    }

    /// Its groups must be added next.
    pub fn begin_entry(&mut self, item: Item<'_>) {
        let evidence = item.seal().map(|seal| {
            let times = (seal.as_of_unix_us, seal.watched_until_unix_us);
            (&seal.gaps, &seal.triggers, &seal.headline, times, serde_bytes::Bytes::new(&seal.skeleton))
        });
        plain::append(&(evidence, item.spans().len()), &mut self.entries);
    }

    /// Adds the hashes of its source's terms to `terms`. The source must live until the block is finished.
    pub fn add(&mut self, group: &SpanGroup, len: usize, terms: &mut Vec<u64>) {
        let count = self.known.len() as u32;
        let (number, place) = self.known.entry(Arc::as_ptr(&group.source).addr()).or_insert_with(|| {
            let start = self.terms.len();
            term::of_source(&group.source, &mut |term: Term<'_>| self.terms.push(term.hash()));
            plain::append(&group.source, &mut self.sources);
            (count, start..self.terms.len())
        });
        terms.extend_from_slice(&self.terms[place.clone()]);
        let size = group.compact.as_ref().map(|compact| compact.size);
        plain::append(&Group { source: *number, count: group.count, len: len as u32, size }, &mut self.entries);
    }

    pub fn finish(&self, out: &mut Vec<u8>) {
        plain::append(&self.known.len(), out);
        out.extend_from_slice(&self.sources);
        out.extend_from_slice(&self.entries);
    }
}
