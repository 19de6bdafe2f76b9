//! Where spans that came over a link are from: one of the link's sources, and its templates.

use std::any::Any;
use std::sync::Arc;

use backtrail_model::fetch::fetch;
use backtrail_model::{GroupHead, Origin, Source};
use backtrail_span::group;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::listing::ListedSource;
use crate::templates::Prepared;
use crate::{Item, Templates};

const USUAL_SPANS: usize = 48;
/// Packing so many spans takes longer than a load from memory.
const SPANS_AHEAD: usize = 4;

/// The origin of [groups](group) of templates' values.
#[derive(Debug)]
// Its `Arc` then has the count, which other cores keep changing, on a cache line of its own.
#[repr(align(64))]
pub struct LinkOrigin {
    source: Arc<Source>,
    pub(crate) templates: Arc<Templates>,
    pub(crate) listed: ListedSource,
    services: SmallVec<[u64; 2]>,
}

impl LinkOrigin {
    pub fn new(source: Arc<Source>, templates: Arc<Templates>) -> Self {
        let services = backtrail_model::service::names(source.service.as_bytes()).map(xxh3_64).collect();
        Self { listed: ListedSource::new(&source), services, source, templates }
    }

    pub(crate) fn of(head: &GroupHead) -> Option<&Self> {
        (&*head.origin as &dyn Any).downcast_ref()
    }

    pub(crate) fn service(&self) -> &str {
        &self.source.service
    }

    /// The xxh3 of each name that the service answers to.
    #[inline(always)]
    pub(crate) fn services(&self) -> &[u64] {
        &self.services
    }
}

impl Origin for LinkOrigin {
    fn source(&self) -> &Source {
        &self.source
    }

    fn into_source(self: Arc<Self>) -> Arc<Source> {
        Arc::clone(&self.source)
    }

    fn append_otlp(&self, group: &[u8], out: &mut Vec<u8>) {
        group::decode(group, |number| self.templates.get(number).map(Prepared::template), out);
    }
}

/// The templates of a block's spans, in order. A fleet has far more templates than a cache holds, and four pointers lead
/// to each. So they are looked up together, where the misses overlap, and each is prefetched shortly before its turn.
pub struct Upcoming<'a> {
    /// `None` for a number that its link has not defined.
    templates: Vec<Option<&'a Prepared>>,
    next: usize,
}

impl<'a> Upcoming<'a> {
    pub fn of(items: &[Item<'a>]) -> Self {
        let groups = || items.iter().flat_map(|item| item.spans().groups());
        groups().for_each(|(head, _)| fetch(&*head.origin));
        items.iter().for_each(|item| item.spans().fetch_bytes());
        let mut numbers = Vec::with_capacity(USUAL_SPANS * items.len());
        for (origin, bytes) in groups().filter_map(|(head, bytes)| Some((LinkOrigin::of(head)?, bytes))) {
            numbers.extend(group::spans(bytes).filter_map(|span| Some((&*origin.templates, span.template?))));
        }
        let templates = Vec::from_iter(numbers.iter().map(|&(templates, number)| templates.get(number)));
        templates.iter().take(2 * SPANS_AHEAD).flatten().for_each(|&template| fetch(template));
        Self { templates, next: 0 }
    }

    /// The template of the next span that names one.
    #[inline(always)]
    pub fn take(&mut self) -> Option<&'a Prepared> {
        let at = |place: usize| self.templates.get(self.next + place).copied().flatten();
        at(2 * SPANS_AHEAD).inspect(|&template| fetch(template));
        at(SPANS_AHEAD).inspect(|template| template.fetch_parts());
        let template = at(0);
        self.next += 1;
        template
    }
}
