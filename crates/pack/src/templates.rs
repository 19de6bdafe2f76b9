//! The templates that a coordinator has been sent. A service's hosts send the same ones, so each is held once.

use std::sync::{Arc, LazyLock, Mutex, PoisonError, Weak};

use backtrail_model::SpanGroup;
use backtrail_model::fetch::fetch;
use backtrail_model::record::Malformed;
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

    fn of(group: &SpanGroup) -> Option<&Self> {
        group.compact.as_ref()?.templates.downcast_ref()
    }

    #[inline]
    fn get(&self, number: u32) -> Option<&Template> {
        self.0.get(number as usize).map(|known| &**known)
    }

    /// Asks for the memory that packing the groups will read. Each step needs the one before it to have come, and a
    /// fleet has far more templates than a cache holds.
    pub(crate) fn fetch_for(groups: &[SpanGroup], most_spans: usize) {
        let of_group = |group| Self::of(group).map(|templates| (templates, group));
        let spans = groups.iter().filter_map(of_group).flat_map(|(templates, group): (&Self, &SpanGroup)| {
            group::spans(&group.bytes).filter_map(|span| templates.get(span.template?))
        });
        let templates: Vec<&Template> = spans.take(most_spans).inspect(|&template| fetch(template)).collect();
        templates.iter().for_each(|template| template.fetch());
    }
}

pub(crate) fn append_otlp(group: &SpanGroup, out: &mut Vec<u8>) {
    match Templates::of(group) {
        Some(templates) => group::decode(&group.bytes, |number| templates.get(number), out),
        None => out.extend_from_slice(&group.bytes),
    }
}

/// The group's spans as OTLP.
pub fn as_otlp(group: SpanGroup) -> SpanGroup {
    let mut bytes = Vec::with_capacity(group.size());
    append_otlp(&group, &mut bytes);
    SpanGroup { bytes: bytes.into(), compact: None, ..group }
}
