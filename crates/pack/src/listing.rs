//! All of a block's entries but their spans' bytes.
//!
//! It is postcard: the block's sources, and then each entry's evidence and groups (source, count, length). The length is
//! in rows, and before format 7 in bytes of OTLP.

use std::ops::Range;
use std::sync::Arc;

use backtrail_model::fetch::fetch;
use backtrail_model::{GroupHead, Source, plain};
use foldhash::HashMap;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::term::{self, Term};
use crate::{Evidence, Item, LinkOrigin, format_3, format_4, format_5, format_6, section};

#[derive(Deserialize)]
pub struct Listing<E = Evidence> {
    pub sources: Vec<Arc<Source>>,
    pub entries: Vec<(Option<E>, Groups)>,
}

type Groups = Vec<(u32, u32, u32)>;

impl Listing {
    /// Reads the listing at the start of `bytes`, and returns it with what follows.
    pub fn take(version: u8, bytes: &[u8]) -> Option<(Self, &[u8])> {
        match version {
            ..=format_3::VERSION => Self::take_former::<format_3::Evidence>(bytes),
            format_4::VERSION => Self::take_former::<format_4::Evidence>(bytes),
            format_5::VERSION => Self::take_former::<format_5::Evidence>(bytes),
            format_6::VERSION => Self::take_former::<format_6::Evidence>(bytes),
            _ => section::take(version, bytes).ok(),
        }
    }

    fn take_former<E: DeserializeOwned + Into<Evidence>>(bytes: &[u8]) -> Option<(Self, &[u8])> {
        let (Listing { sources, entries }, rest) = postcard::take_from_bytes::<Listing<E>>(bytes).ok()?;
        let entries = entries.into_iter().map(|(evidence, groups)| (evidence.map(E::into), groups)).collect();
        Some((Self { sources, entries }, rest))
    }

    pub fn into_evidence(self) -> Vec<Option<Evidence>> {
        self.entries.into_iter().map(|(evidence, _)| evidence).collect()
    }
}

/// A source as a listing has it, and the hashes of its terms.
#[derive(Debug)]
pub struct ListedSource {
    bytes: Box<[u8]>,
    terms: Box<[u64]>,
}

impl ListedSource {
    pub fn new(source: &Source) -> Self {
        // The bytes serve packs of every format, so a new field of a source needs a decision here.
        let Source { host, service, resource, resource_schema_url, scope, scope_schema_url } = source;
        let (mut bytes, mut terms) = (Vec::with_capacity(128 + resource.len() + scope.len()), Vec::with_capacity(16));
        let (resource, scope) = (serde_bytes::Bytes::new(resource), serde_bytes::Bytes::new(scope));
        plain::append(&(host, service, resource, resource_schema_url, scope, scope_schema_url), &mut bytes);
        term::of_source(source, &mut |term: Term<'_>| terms.push(term.hash()));
        Self { bytes: bytes.into(), terms: terms.into() }
    }

    pub fn fetch_parts(&self) {
        fetch(&self.bytes[..]);
        fetch(&self.terms[..]);
    }
}

/// Writes the listing of one block after another, reusing its buffers.
#[derive(Default)]
pub struct Lister {
    /// By an origin's address. A link's groups share their origins.
    known: HashMap<usize, Known>,
    /// The entries begun so far.
    entry: u64,
    terms: Vec<u64>,
    sources: Vec<u8>,
    entries: Vec<u8>,
}

struct Known {
    number: u32,
    /// Where its hashes are in [`Lister::terms`].
    terms: Range<usize>,
    /// The last entry that was given those hashes.
    entry: Option<u64>,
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
        self.entry += 1;
        let evidence = item.seal().map(|seal| {
            let times = (seal.as_of_unix_us, seal.watched_until_unix_us);
            (
                &seal.gaps,
                (&seal.triggers, &seal.trigger_count),
                &seal.headline,
                times,
                serde_bytes::Bytes::new(&seal.skeleton),
            )
        });
        plain::append(&(evidence, item.spans().groups().len()), &mut self.entries);
    }

    /// Adds the hashes of its source's terms to `terms`, once for each entry. The origin must live until the block is finished.
    pub fn add(&mut self, group: &GroupHead, len: usize, terms: &mut Vec<u64>) {
        let count = self.known.len() as u32;
        let known = self.known.entry(Arc::as_ptr(&group.origin).addr()).or_insert_with(|| {
            let start = self.terms.len();
            let listed = match LinkOrigin::of(group) {
                Some(origin) => &origin.listed,
                None => &ListedSource::new(group.origin.source()),
            };
            self.terms.extend_from_slice(&listed.terms);
            self.sources.extend_from_slice(&listed.bytes);
            Known { number: count, terms: start..self.terms.len(), entry: None }
        });
        if known.entry.replace(self.entry) != Some(self.entry) {
            terms.extend_from_slice(&self.terms[known.terms.clone()]);
        }
        plain::append(&(known.number, group.count, len as u32), &mut self.entries);
    }

    pub fn finish(&self, out: &mut Vec<u8>) {
        plain::append(&self.known.len(), out);
        out.extend_from_slice(&self.sources);
        out.extend_from_slice(&self.entries);
    }
}

#[test]
fn a_source_gives_its_terms_once_to_each_entry() {
    let source = Arc::new(Source { host: "h".into(), service: "s".into(), ..Source::default() });
    let group = GroupHead { origin: source, count: 0, size: 0 };
    let (trace, attempt, class) = (Default::default(), Default::default(), backtrail_model::Class::Error);
    let chunk = backtrail_model::Chunk { trace, attempt, class, index: 0, spans: Default::default() };
    let mut lister = Lister::default();
    lister.begin_block(2);
    let [few, many] = [1, 1000].map(|groups| {
        let mut terms = Vec::new();
        lister.begin_entry(Item::Chunk(&chunk));
        (0..groups).for_each(|_| lister.add(&group, 0, &mut terms));
        terms.len()
    });
    assert!(few > 0 && many == few, "{few} terms, and then {many}");
}
