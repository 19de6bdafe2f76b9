//! The templates that a coordinator has been sent. A service's hosts send the same ones, so each is held once.

use std::any::Any;
use std::sync::{Arc, LazyLock, Mutex, PoisonError, Weak};

use backtrail_model::fetch::fetch;
use backtrail_model::record::Malformed;
use backtrail_model::{GroupHead, Origin, Source, SpanBuffer};
use backtrail_span::{Template, group};
use foldhash::HashMap;

/// The process's one copy of the template.
fn shared(template: Template) -> Arc<Template> {
    static ALL: LazyLock<Mutex<HashMap<u64, Weak<Template>>>> = LazyLock::new(Mutex::default);
    let mut all = ALL.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some(known) = all.get(&template.id()).and_then(Weak::upgrade).filter(|known| **known == template) {
        return known;
    }
    if all.len() == all.capacity() {
        all.retain(|_, known| known.strong_count() > 0);
        let live = all.len();
        all.reserve(live);
    }
    let template = Arc::new(template);
    all.insert(template.id(), Arc::downgrade(&template));
    template
}

/// One link's templates by their numbers. It only grows, so the link adds to it while other threads pack its spans.
#[derive(Debug, Default)]
pub struct Templates(boxcar::Vec<Arc<Template>>);

impl Templates {
    /// Gives the next number to a [definition](backtrail_span::Definer), and returns the template's length.
    pub fn define(&self, definition: &[u8]) -> Result<usize, Malformed> {
        let base = Template::base_of(definition).and_then(|base| self.get(base));
        let template = Template::from_definition(definition, base)?;
        let len = template.as_bytes().len();
        self.0.push(shared(template));
        Ok(len)
    }

    #[inline]
    fn get(&self, number: u32) -> Option<&Template> {
        self.0.get(number as usize).map(|known| &**known)
    }

    /// Asks for the memory that packing the groups will read. Each step needs the one before it to have come, and a
    /// fleet has far more templates than a cache holds.
    pub(crate) fn fetch_for(spans: &SpanBuffer, most_spans: usize) {
        let linked = spans.groups().filter_map(|(head, bytes)| Some((LinkOrigin::of(head)?, bytes)));
        let spans = linked
            .flat_map(|(origin, bytes)| group::spans(bytes).filter_map(|span| origin.templates.get(span.template?)));
        let templates: Vec<&Template> = spans.take(most_spans).inspect(|&template| fetch(template)).collect();
        templates.iter().for_each(|template| template.fetch());
    }
}

/// The origin of [groups](group) that came over a link: one of its sources, and its templates.
#[derive(Debug)]
// Its `Arc` then has the count, which other cores keep changing, on a cache line of its own.
#[repr(align(64))]
pub struct LinkOrigin {
    source: Arc<Source>,
    templates: Arc<Templates>,
}

impl LinkOrigin {
    pub fn new(source: Arc<Source>, templates: Arc<Templates>) -> Self {
        Self { source, templates }
    }

    pub(crate) fn of(head: &GroupHead) -> Option<&Self> {
        (&*head.origin as &dyn Any).downcast_ref()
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
        group::decode(group, |number| self.templates.get(number), out);
    }
}
