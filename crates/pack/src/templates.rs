//! The templates that a coordinator has been sent. A service's hosts send the same ones, so each is prepared and held once.

use std::sync::{Arc, LazyLock, Mutex, OnceLock, PoisonError, Weak};

use backtrail_model::fetch::fetch;
use backtrail_model::proto::write_varint;
use backtrail_model::record::{Malformed, take};
use backtrail_rules::{bears_on_outcome, has_failed, is_status_key};
use backtrail_span::group::Fixed;
use backtrail_span::{Places, SlotRef, Template, tag, take_sized};
use foldhash::HashMap;
use smallvec::SmallVec;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::rows::{Field, Kind, Layout};
use crate::term::Term;

/// The process's one copy of each value that is in use, by a hash of it.
type Interned<T> = LazyLock<Mutex<HashMap<u64, Weak<T>>>>;

fn intern<T: ?Sized>(
    all: &Interned<T>,
    hash: u64,
    is_it: impl Fn(&T) -> bool,
    make: impl FnOnce() -> Arc<T>,
) -> Arc<T> {
    let mut all = all.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some(known) = all.get(&hash).and_then(Weak::upgrade).filter(|known| is_it(known)) {
        return known;
    }
    if all.len() == all.capacity() {
        all.retain(|_, known| known.strong_count() > 0);
        let live = all.len();
        all.reserve(live);
    }
    let new = make();
    all.insert(hash, Arc::downgrade(&new));
    new
}

pub(crate) fn shared_bytes(bytes: &[u8]) -> Arc<[u8]> {
    static ALL: Interned<[u8]> = LazyLock::new(Mutex::default);
    intern(&ALL, xxh3_64(bytes), |known| known == bytes, || bytes.into())
}

/// A template, with all that packing its spans would otherwise work out for each of them.
#[derive(Debug)]
pub struct Prepared {
    pub layout: Arc<Layout>,
    /// Templates that differ only in how their values begin share it, and are one template in a block.
    identity: Arc<[u8]>,
    /// The content of each constant field, after its xxh3 and length, and then the prefixes, each after its length. A usual template has them inline,
    /// since each further allocation would cost its spans a miss in the TLB.
    texts: SmallVec<[u8; 232]>,
    constants_len: u32,
    /// The hashes of its constants' terms, but for endpoints, which depend on the service.
    pub terms: SmallVec<[u64; 3]>,
    /// The xxh3 of each constant name. Only a malformed span has several.
    pub names: SmallVec<[u64; 2]>,
    outcome: Outcome,
    /// Most templates are never needed in this form, which takes more memory than all the rest.
    whole: OnceLock<Box<Template>>,
}

/// How a template's spans show whether they have failed.
#[derive(Debug)]
enum Outcome {
    /// Only in its constants, so the first span tells for all.
    Shared(OnceLock<bool>),
    InValues,
}

impl Outcome {
    fn of(template: &Template) -> Self {
        let is_constant = |places| {
            template
                .slots()
                .enumerate()
                .all(|(place, slot)| !slot.has_rest || Places::with(places, place) != Some(places))
        };
        match template.outcome_places(bears_on_outcome) {
            _ if !template.may_tell_outcome(is_status_key) => Self::Shared(false.into()),
            Some(places) if is_constant(places) => Self::Shared(OnceLock::new()),
            _ => Self::InValues,
        }
    }
}

/// The texts in `bytes`, each of which follows its length.
#[inline(always)]
fn texts(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || take_sized(&mut bytes))
}

impl Prepared {
    fn shared(template: &Template) -> Arc<Self> {
        static ALL: Interned<Prepared> = LazyLock::new(Mutex::default);
        intern(&ALL, template.id(), |known| known.slots().eq(template.slots()), || Self::new(template).into())
    }

    fn new(template: &Template) -> Self {
        let (layout, mut terms, mut names) = (Self::layout_of(template), SmallVec::new(), SmallVec::new());
        let constant_of = |field: &Field| template.slot(field.place.into()).constant;
        for field in &layout.constants {
            let constant = constant_of(field);
            if field.kind == Kind::Name {
                terms.push(Term::Operation(constant).hash());
                names.push(xxh3_64(constant));
            } else {
                layout.terms(*field, constant, "", &mut |hash| terms.push(hash));
            }
        }
        let append = |mut texts: Vec<u8>, field: &Field| {
            write_varint(&mut texts, constant_of(field).len() as u64);
            texts.extend_from_slice(constant_of(field));
            texts
        };
        let append_hashed = |mut texts: Vec<u8>, field: &Field| {
            texts.extend(xxh3_64(constant_of(field)).to_le_bytes());
            append(texts, field)
        };
        let constants = layout.constants.iter().fold(Vec::with_capacity(template.as_bytes().len()), append_hashed);
        let identity = shared_bytes(&[&Arc::as_ptr(&layout).addr().to_ne_bytes()[..], &constants].concat());
        let constants_len = constants.len() as u32;
        let texts = layout.variables.iter().filter(|field| tag::has_length(field.tag)).fold(constants, append);
        let (outcome, whole) = (Outcome::of(template), OnceLock::new());
        Self { layout, identity, texts: SmallVec::from_slice(&texts), constants_len, terms, names, outcome, whole }
    }

    fn layout_of(template: &Template) -> Arc<Layout> {
        static ALL: Interned<Layout> = LazyLock::new(Mutex::default);
        let (bytes, varies) =
            (template.without_constants(), Vec::from_iter(template.slots().map(|it| it.has_rest.into())));
        let is_it = |known: &Layout| known.template.as_bytes() == bytes && *known.varies == varies;
        let make = || Layout::parse(&bytes, &varies).expect("a template is as sound without its constants").into();
        intern(&ALL, xxh3_64_with_seed(&varies, xxh3_64(&bytes)), is_it, make)
    }

    fn slots(&self) -> impl Iterator<Item = SlotRef<'_>> {
        let (mut constants, mut prefixes) = (self.constants(), texts(self.prefixes()));
        self.layout.template.slots().zip(&self.layout.varies).map(move |(slot, &varies)| {
            let constant = match varies {
                _ if !slot.role.has_content() => None,
                0 => constants.next().map(|(constant, _)| constant),
                _ if tag::has_length(slot.tag) => prefixes.next(),
                _ => None,
            };
            SlotRef { has_rest: varies != 0, constant: constant.unwrap_or_default(), ..slot }
        })
    }

    pub fn template(&self) -> &Template {
        self.whole.get_or_init(|| Template::from_slots(self.slots()).expect("the slots are a template's").into())
    }

    /// While both live, two templates have the same identity only if they have the same layout and constant fields.
    #[inline(always)]
    pub fn identity(&self) -> usize {
        Arc::as_ptr(&self.identity).addr()
    }

    /// The content of each of the layout's constant fields, and its xxh3.
    #[inline(always)]
    pub fn constants(&self) -> impl Iterator<Item = (&[u8], u64)> {
        let mut rest = &self.texts[..self.constants_len as usize];
        std::iter::from_fn(move || {
            let hash = u64::from_le_bytes(take(&mut rest)?);
            Some((take_sized(&mut rest)?, hash))
        })
    }

    /// The start of each variable field that has a length, each after its length.
    #[inline(always)]
    pub fn prefixes(&self) -> &[u8] {
        &self.texts[self.constants_len as usize..]
    }

    /// Whether the span with these values has failed. `None` if they turn out not to fit.
    #[inline(always)]
    pub fn has_failed(&self, (fixed, values): (Fixed, &[u8]), scratch: &mut Vec<u8>) -> Option<bool> {
        let shared = if let Outcome::Shared(shared) = &self.outcome { Some(shared) } else { None };
        shared.and_then(OnceLock::get).copied().or_else(|| {
            scratch.clear();
            fixed.decode(self.template(), values, scratch).ok()?;
            let has_failed = has_failed(scratch);
            Some(shared.map_or(has_failed, |shared| *shared.get_or_init(|| has_failed)))
        })
    }

    pub fn fetch_parts(&self) {
        if self.texts.spilled() {
            fetch(&self.texts[..]);
        }
        self.whole.get().filter(|_| matches!(self.outcome, Outcome::InValues)).inspect(|&whole| fetch(&**whole));
    }
}

/// One link's templates by their numbers. It only grows, so the link adds to it while other threads pack its spans.
#[derive(Debug, Default)]
pub struct Templates(boxcar::Vec<Arc<Prepared>>);

impl Templates {
    /// Gives the next number to a [definition](backtrail_span::Definer), and returns the template's length.
    pub fn define(&self, definition: &[u8]) -> Result<usize, Malformed> {
        let base = Template::base_of(definition).and_then(|base| self.get(base));
        let template = Template::from_definition(definition, base.map(Prepared::template))?;
        self.0.push(Prepared::shared(&template));
        Ok(template.as_bytes().len())
    }

    #[inline]
    pub(crate) fn get(&self, number: u32) -> Option<&Prepared> {
        self.0.get(number as usize).map(|known| &**known)
    }
}
