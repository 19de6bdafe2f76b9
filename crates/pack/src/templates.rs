//! The templates that a coordinator has been sent. A service's hosts send the same ones, so each is prepared and held once.

use std::sync::{Arc, LazyLock, Mutex, PoisonError, Weak};

use backtrail_model::fetch::fetch;
use backtrail_model::proto::write_varint;
use backtrail_model::record::Malformed;
use backtrail_rules::is_status_key;
use backtrail_span::{Template, take_sized};
use foldhash::HashMap;
use smallvec::SmallVec;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::rows::{Kind, Layout};
use crate::term::Term;

/// The process's one copy of each value that is in use, by a hash of it.
type Interned<T> = LazyLock<Mutex<HashMap<u64, Weak<T>>>>;

fn intern<T>(all: &Interned<T>, hash: u64, is_it: impl Fn(&T) -> bool, make: impl FnOnce() -> T) -> Arc<T> {
    let mut all = all.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some(known) = all.get(&hash).and_then(Weak::upgrade).filter(|known| is_it(known)) {
        return known;
    }
    if all.len() == all.capacity() {
        all.retain(|_, known| known.strong_count() > 0);
        let live = all.len();
        all.reserve(live);
    }
    let new = Arc::new(make());
    all.insert(hash, Arc::downgrade(&new));
    new
}

/// A layout, and the content of its constant fields.
type Form = (Arc<Layout>, Box<[u8]>);

/// A template, with all that packing its spans would otherwise work out for each of them.
#[derive(Debug)]
pub struct Prepared {
    pub layout: Arc<Layout>,
    /// Templates that differ only in how their values begin share it, and are one template in a block.
    form: Arc<Form>,
    /// The hashes of its constants' terms, but for endpoints, which depend on the service.
    pub terms: SmallVec<[u64; 4]>,
    /// The xxh3 of each constant name. Only a malformed span has several.
    pub names: SmallVec<[u64; 2]>,
    /// The constant of each variable field that has a length, and then that of each other field, each after its length.
    texts: Box<[u8]>,
    constants_at: u32,
    pub may_fail: bool,
    /// Packing seldom reads it, so it lies apart.
    pub template: Box<Template>,
}

impl Prepared {
    fn shared(template: &Template) -> Arc<Self> {
        static ALL: Interned<Prepared> = LazyLock::new(Mutex::default);
        intern(&ALL, template.id(), |known| *known.template == *template, || Self::new(template))
    }

    fn new(template: &Template) -> Self {
        let (layout, mut terms, mut names) = (Self::layout_of(template), SmallVec::new(), SmallVec::new());
        let constant_at = |place: u16| template.slot(place.into()).constant;
        for &field in &layout.constants {
            let constant = constant_at(field.place);
            if field.kind == Kind::Name {
                terms.push(Term::Operation(constant).hash());
                names.push(xxh3_64(constant));
            } else {
                layout.terms(field, constant, "", &mut |hash| terms.push(hash));
            }
        }
        let append = |mut texts: Vec<u8>, place: u16| {
            write_varint(&mut texts, constant_at(place).len() as u64);
            texts.extend_from_slice(constant_at(place));
            texts
        };
        let prefixed = layout.variables.iter().filter(|field| backtrail_span::tag::has_length(field.tag));
        let prefixes = prefixed.map(|field| field.place).fold(Vec::new(), append);
        let constants_at = prefixes.len() as u32;
        let texts = layout.constants.iter().map(|field| field.place).fold(prefixes, append).into_boxed_slice();
        let form = Self::form_of(&layout, &texts[constants_at as usize..]);
        Self {
            layout,
            form,
            terms,
            names,
            texts,
            constants_at,
            may_fail: template.may_tell_outcome(is_status_key),
            template: template.clone().into(),
        }
    }

    fn layout_of(template: &Template) -> Arc<Layout> {
        static ALL: Interned<Layout> = LazyLock::new(Mutex::default);
        let (bytes, varies) =
            (template.without_constants(), Vec::from_iter(template.slots().map(|it| it.has_rest.into())));
        let is_it = |known: &Layout| known.template.as_bytes() == bytes && *known.varies == varies;
        let make = || Layout::parse(&bytes, &varies).expect("a template is as sound without its constants");
        intern(&ALL, xxh3_64_with_seed(&varies, xxh3_64(&bytes)), is_it, make)
    }

    fn form_of(layout: &Arc<Layout>, constants: &[u8]) -> Arc<Form> {
        static ALL: Interned<Form> = LazyLock::new(Mutex::default);
        let is_it = |known: &Form| Arc::ptr_eq(&known.0, layout) && *known.1 == *constants;
        let hash = xxh3_64_with_seed(constants, Arc::as_ptr(layout).addr() as u64);
        intern(&ALL, hash, is_it, || (Arc::clone(layout), constants.into()))
    }

    /// While both live, two templates have the same identity only if they have the same layout and constant fields.
    #[inline(always)]
    pub fn identity(&self) -> usize {
        Arc::as_ptr(&self.form).addr()
    }

    /// The start of each variable field that has a length, each after its length.
    #[inline(always)]
    pub fn prefixes(&self) -> &[u8] {
        &self.texts
    }

    /// The content of each of the layout's constant fields.
    #[inline(always)]
    pub fn constants(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.texts[self.constants_at as usize..];
        std::iter::from_fn(move || take_sized(&mut rest))
    }

    pub fn fetch_parts(&self) {
        fetch(&self.texts[..]);
        fetch(&self.terms[..]);
    }
}

/// One link's templates by their numbers. It only grows, so the link adds to it while other threads pack its spans.
#[derive(Debug, Default)]
pub struct Templates(boxcar::Vec<Arc<Prepared>>);

impl Templates {
    /// Gives the next number to a [definition](backtrail_span::Definer), and returns the template's length.
    pub fn define(&self, definition: &[u8]) -> Result<usize, Malformed> {
        let base = Template::base_of(definition).and_then(|base| self.get(base));
        let template = Template::from_definition(definition, base.map(|base| &*base.template))?;
        self.0.push(Prepared::shared(&template));
        Ok(template.as_bytes().len())
    }

    #[inline]
    pub(crate) fn get(&self, number: u32) -> Option<&Prepared> {
        self.0.get(number as usize).map(|known| &**known)
    }
}
