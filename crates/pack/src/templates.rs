//! The templates that a coordinator has been sent. A service's hosts send the same ones, so each is held once.

use std::sync::atomic::AtomicU64;
use std::sync::{Arc, LazyLock, Mutex, PoisonError, Weak};

use backtrail_model::SpanGroup;
use backtrail_model::fetch::fetch;
use backtrail_model::record::Malformed;
use backtrail_span::{Template, group};
use foldhash::HashMap;

use crate::term::ConstantTerms;

/// A template, with what packing works out for it once.
#[derive(Debug)]
pub(crate) struct Known {
    pub template: Arc<Template>,
    pub terms: ConstantTerms,
    /// The serial of the last lexicon that numbered it, above that number.
    pub stamp: AtomicU64,
}

impl Known {
    /// The process's one copy of the template.
    fn of(template: Template) -> Arc<Self> {
        static ALL: LazyLock<Mutex<HashMap<u64, Weak<Known>>>> = LazyLock::new(Mutex::default);
        let mut all = ALL.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(known) = all.get(&template.id()).and_then(Weak::upgrade).filter(|known| *known.template == template)
        {
            return known;
        }
        if all.len() == all.capacity() {
            all.retain(|_, known| known.strong_count() > 0);
            let live = all.len();
            all.reserve(live);
        }
        let terms = ConstantTerms::of(&template);
        let known = Arc::new(Self { template: template.into(), terms, stamp: AtomicU64::new(0) });
        all.insert(known.template.id(), Arc::downgrade(&known));
        known
    }
}

/// One link's templates by their numbers. It only grows, so the link adds to it while other threads pack its spans.
#[derive(Debug, Default)]
pub struct Templates(boxcar::Vec<Arc<Known>>);

impl Templates {
    /// Gives the next number to a [definition](backtrail_span::Definer), and returns the template's length.
    pub fn define(&self, definition: &[u8]) -> Result<usize, Malformed> {
        let base = Template::base_of(definition).and_then(|base| self.get(base));
        let template = Template::from_definition(definition, base.map(|base| &*base.template))?;
        let len = template.as_bytes().len();
        self.0.push(Known::of(template));
        Ok(len)
    }

    pub(crate) fn of(group: &SpanGroup) -> Option<&Self> {
        Some(group.compact.as_ref()?.templates.downcast_ref().expect("a compact group has templates"))
    }

    #[inline]
    pub(crate) fn get(&self, number: u32) -> Option<&Known> {
        self.0.get(number as usize).map(|known| &**known)
    }

    /// Asks for the memory that packing the groups will read. Each step needs the one before it to have come, and a
    /// fleet has far more templates than a cache holds.
    pub(crate) fn fetch_for(groups: &[SpanGroup], most_spans: usize) {
        let of_group = |group| Self::of(group).map(|templates| (templates, group));
        let spans = groups.iter().filter_map(of_group).flat_map(|(templates, group): (&Self, &SpanGroup)| {
            group::spans(&group.bytes).filter_map(|span| templates.get(span.template?))
        });
        let known: Vec<&Known> = spans.take(most_spans).inspect(|&known| fetch(known)).collect();
        for known in &known {
            fetch(&*known.template);
            known.terms.fetch();
        }
        known.iter().for_each(|known| known.template.fetch());
    }
}

/// The group's spans as OTLP.
pub fn as_otlp(group: SpanGroup) -> SpanGroup {
    let Some(templates) = Templates::of(&group) else { return group };
    let mut bytes = Vec::new();
    group::decode(&group.bytes, |number| Some(&*templates.get(number)?.template), usize::MAX, &mut bytes);
    SpanGroup { bytes: bytes.into(), compact: None, ..group }
}
