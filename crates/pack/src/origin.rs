//! Where spans that came over a link are from: one of the link's sources, and its templates.

use std::any::Any;
use std::sync::Arc;

use backtrail_model::fetch::fetch;
use backtrail_model::{GroupHead, Origin, Source};
use backtrail_span::group;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::listing::ListedSource;
use crate::{Item, Templates};

/// Prefetching more groups or spans than this would push the first ones out of the cache.
const MOST_FETCHED: usize = 1024;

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
        group::decode(group, |number| self.templates.get(number).map(|known| &*known.template), out);
    }
}

/// Prefetches the spans, origins and templates of a block's items. A fleet has far more templates than a cache holds, and
/// five pointers lead to each. Every loop here follows one of them for all spans, so that the misses overlap.
pub fn fetch_for(items: &[Item<'_>]) {
    let groups = || items.iter().flat_map(|item| item.spans().groups()).take(MOST_FETCHED);
    groups().for_each(|(head, _)| fetch(&*head.origin));
    items.iter().for_each(|item| item.spans().fetch_bytes());
    let mut numbers = Vec::with_capacity(MOST_FETCHED);
    for (origin, bytes) in groups().filter_map(|(head, bytes)| Some((LinkOrigin::of(head)?, bytes))) {
        origin.listed.fetch_parts();
        let spans = group::spans(bytes).take(MOST_FETCHED - numbers.len());
        numbers.extend(spans.filter_map(|span| Some((&*origin.templates, span.template?))));
    }
    let templates = numbers.iter().filter_map(|&(templates, number)| templates.get(number));
    let templates = Vec::from_iter(templates.inspect(|&template| fetch(template)));
    templates.iter().for_each(|template| template.fetch_parts());
}
