//! *Plans*: the way from an [`Inline`] span to a template's values, quick enough for a request thread.
//!
//! A hash of a span's layout and name finds its plan. Where some fields choose between templates, that plan only
//! hashes those, which finds a second one. Hashes merely propose: the layout, and every constant of the template, is
//! compared with the span's own bytes.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use backtrail_model::cursor::Cursor;
use backtrail_model::proto::write_varint;

use crate::field::{Role, hash, same, tag, take_number};
use crate::inline::{Inline, NAME_AT, take_content, take_text};
use crate::shape::Keep;
use crate::template::{Template, write_time};
use crate::text;

/// The low bits of an index entry are its plan's place, and the others are those of its hash.
const PLACE_BITS: u64 = 0xffff;

/// The plans of one ring. Any thread reads them without waiting, while one [`crate::Planner`] adds to them.
/// A plan is never changed or freed, which is what makes that safe.
#[derive(Debug)]
pub struct Plans {
    /// Open addressing, at most half full.
    index: Box<[AtomicU64]>,
    plans: Box<[OnceLock<Plan>]>,
}

/// A span as a template's values: its fixed part, then the start of the caller's room, then the end of its own values.
#[derive(Clone, Copy, Debug)]
pub struct Planned<'a> {
    pub template: u16,
    pub written: usize,
    pub rest: &'a [u8],
}

/// For the spans of one layout.
#[derive(Debug, PartialEq, Eq)]
pub struct Plan {
    pub(crate) layout: Layout,
    pub(crate) is_named: bool,
    pub(crate) action: Action,
    bare: Bare,
}

/// A template that has only a span's kind, flags and short name, in a form that is quick to compare.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Bare {
    template: u16,
    /// Zero if the plan has no such template.
    start: u64,
    name: [u8; 32],
}

impl Bare {
    #[inline(always)]
    fn start(has_parent: bool, [a, b, c, d, e]: [u8; NAME_AT], name_len: usize) -> u64 {
        u64::from_le_bytes([a, b, c, d, e, name_len as u8, has_parent.into(), 1])
    }

    fn of(action: &Action) -> Option<Self> {
        let Action::Fill(fill) = action else { return None };
        let (&kind_and_flags, mut rest) = fill.bytes.split_first_chunk()?;
        let (own_name, mut name) = (take_text(&mut rest)?, [0; _]);
        name.get_mut(..own_name.len())?.copy_from_slice(own_name);
        let start = Self::start(fill.has_parent, kind_and_flags, own_name.len());
        (rest.is_empty() && fill.steps.is_empty()).then_some(Self { template: fill.template, start, name })
    }
}

/// The layout of some inline spans.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Layout {
    /// Never zero. No other layout in this process has it.
    pub id: u64,
    pub bytes: Arc<[u8]>,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Action {
    /// The tag and habit of each field that has a value, up to the last that chooses.
    Choose {
        seed: u64,
        fields: Box<[(u8, Keep)]>,
    },
    Fill(Fill),
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Fill {
    pub template: u16,
    has_parent: bool,
    /// The bytes of the first fields that are wholly in the template.
    lead: u16,
    /// For the fields after those. The values after the last step stay as they are.
    steps: Box<[Step]>,
    /// The lead, and then what each step compares.
    bytes: Box<[u8]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    /// So many bytes of fields that are wholly in the template.
    Constant(u16),
    /// A number with this tag.
    Number(u8),
    /// Text of which the template has the first `common` bytes. The rest is packed, if it `may_pack` and is an ID.
    Text {
        common: u16,
        may_pack: bool,
    },
    EventTime,
}

impl Plans {
    /// With room for `most` plans, or 32,768 if that is less.
    pub fn new(most: usize) -> Self {
        let most = most.min(1 << 15);
        let index = (0..(2 * most).next_power_of_two()).map(|_| AtomicU64::new(0)).collect();
        Self { index, plans: (0..most).map(|_| OnceLock::new()).collect() }
    }

    /// The hashes under which a span's first plan may lie: with its name, and without.
    #[inline(always)]
    pub(crate) fn hashes(span: &Inline<'_>) -> [u64; 2] {
        let nameless = hash(span.has_parent().into(), span.fields.layout);
        [hash(nameless, span.fields.name()), nameless]
    }

    /// The plan for spans of this layout, and of this name if there is one for it, with its place.
    pub fn find(&self, span: &Inline<'_>) -> Option<(u16, &Plan)> {
        let place = Self::hashes(span).into_iter().map(|hash| self.place_of(hash)).find(|&place| place != 0)?;
        Some((place, self.at(place).filter(|plan| *plan.layout.bytes == *span.fields.layout)?))
    }

    /// Places count from 1.
    #[inline(always)]
    pub fn at(&self, place: u16) -> Option<&Plan> {
        self.plans.get(usize::from(place).wrapping_sub(1))?.get()
    }

    /// Writes to `room` what follows the [fixed part](crate::FIXED_LEN) of the span's values, if it fits a template
    /// of the plan. The span must have the plan's layout.
    #[inline(always)]
    pub fn encode<'a>(&self, plan: &Plan, span: &Inline<'a>, room: &mut [u8]) -> Option<Planned<'a>> {
        debug_assert_eq!(*plan.layout.bytes, *span.fields.layout);
        let fill = match &plan.action {
            Action::Fill(fill) => fill,
            Action::Choose { seed, fields } => self.chosen(plan, choice(*seed, fields, span.fields.values)?)?,
        };
        let (written, rest) = fill.run(span, room)?;
        Some(Planned { template: fill.template, written, rest })
    }

    #[inline]
    fn chosen(&self, first: &Plan, choice: u64) -> Option<&Fill> {
        match self.get(choice)? {
            Plan { layout, action: Action::Fill(fill), .. } if layout.id == first.layout.id => Some(fill),
            _ => None,
        }
    }

    /// The index entry that has this hash, or else the empty one where it belongs, and its content.
    #[inline(always)]
    fn entry(&self, hash: u64) -> (&AtomicU64, u64) {
        let mut place = hash as usize;
        loop {
            let entry = &self.index[place & (self.index.len() - 1)];
            let held = entry.load(Ordering::Acquire);
            if (held ^ hash) <= PLACE_BITS || held == 0 {
                return (entry, held);
            }
            place = place.wrapping_add(1);
        }
    }

    #[inline(always)]
    pub(crate) fn get(&self, hash: u64) -> Option<&Plan> {
        self.at(self.place_of(hash))
    }

    /// Zero if the hash has no plan.
    #[inline(always)]
    fn place_of(&self, hash: u64) -> u16 {
        self.entry(hash).1 as u16
    }

    /// Puts a plan at a place that is still empty, and makes it the one for its hash. `None` if there is no such place.
    pub(crate) fn put(&self, place: u16, hash: u64, plan: Plan) -> Option<()> {
        self.plans.get(usize::from(place) - 1)?.set(plan).ok()?;
        self.entry(hash).0.store(hash & !PLACE_BITS | u64::from(place), Ordering::Release);
        Some(())
    }
}

/// A hash of the parts of the values that choose a template.
#[inline]
pub(crate) fn choice(mut seed: u64, fields: &[(u8, Keep)], mut values: &[u8]) -> Option<u64> {
    for &(tag, keep) in fields {
        let content = take_content(tag, &mut values)?;
        if keep.chooses() {
            seed = hash(seed, keep.choosing_part(content));
        }
    }
    Some(seed)
}

impl Plan {
    pub(crate) fn new(layout: Layout, is_named: bool, action: Action) -> Self {
        Self { layout, is_named, bare: Bare::of(&action).unwrap_or_default(), action }
    }

    #[inline(always)]
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// False if it serves spans of any name, and so a better one may still be learnt.
    #[inline(always)]
    pub fn is_named(&self) -> bool {
        self.is_named
    }

    /// The template for spans of the plan's layout that begin with this kind, flags and name, if it has nothing else of
    /// them. Their values are then their duration and their other fields as they are.
    #[inline(always)]
    pub fn bare_template(&self, has_parent: bool, kind_and_flags: [u8; NAME_AT], name: &[u8]) -> Option<u16> {
        let Bare { template, start, name: ref own_name } = self.bare;
        let is_same =
            start == Bare::start(has_parent, kind_and_flags, name.len()) && own_name.get(..name.len()) == Some(name);
        is_same.then_some(template)
    }

    /// At least the memory that it takes.
    pub(crate) fn weight(&self) -> usize {
        self.layout.bytes.len()
            + match &self.action {
                Action::Choose { fields, .. } => size_of_val(&**fields),
                Action::Fill(fill) => size_of_val(&*fill.steps) + fill.bytes.len(),
            }
    }
}

impl Fill {
    /// For spans with the layout of `sample`, if the template has a slot for each of their fields. Its number is
    /// left for the caller to set.
    pub fn new(sample: &Inline<'_>, template: &Template) -> Option<Self> {
        let heads = 3 + usize::from(sample.has_parent());
        let (heads, slots) = template.slots.split_at_checked(heads)?;
        (heads.iter().all(|slot| slot.role == Role::Head) && slots.len() == sample.fields.count()).then_some(())?;
        let (mut steps, mut bytes) = (Vec::new(), Vec::new());
        for (slot, field) in slots.iter().zip(sample.fields) {
            let role = if slot.role == Role::EventTime { Role::Plain } else { slot.role };
            ((role, slot.tag, template.part(&slot.key)) == (field.role, field.tag, field.key)).then_some(())?;
            let (constant, start) = (template.part(&slot.constant), bytes.len());
            let step = match slot.role {
                Role::EventStart | Role::EventEnd => continue,
                Role::EventTime => Step::EventTime,
                _ if !slot.has_rest => {
                    if tag::has_length(slot.tag) {
                        write_varint(&mut bytes, 2 * constant.len() as u64);
                    }
                    let earlier = steps.pop_if(|step| matches!(step, Step::Constant(_)));
                    let earlier = if let Some(Step::Constant(len)) = earlier { len.into() } else { 0 };
                    Step::Constant((earlier + bytes.len() - start + constant.len()).try_into().ok()?)
                }
                _ if tag::has_length(slot.tag) => {
                    let may_pack = slot.role == Role::Attribute && text::is_id(field.content.strip_prefix(constant)?);
                    Step::Text { common: constant.len() as u16, may_pack }
                }
                _ => Step::Number(slot.tag),
            };
            bytes.extend_from_slice(constant);
            steps.push(step);
        }
        while steps.pop_if(|step| matches!(step, Step::Number(_) | Step::Text { common: 0, may_pack: false })).is_some()
        {
        }
        let lead = if let Some(&Step::Constant(len)) = steps.first() { len } else { 0 };
        let steps = steps[usize::from(lead > 0)..].into();
        Some(Self { template: 0, has_parent: sample.has_parent(), lead, steps, bytes: bytes.into() })
    }

    /// Returns the length written, and the values that follow.
    #[inline(always)]
    fn run<'a>(&self, span: &Inline<'a>, room: &mut [u8]) -> Option<(usize, &'a [u8])> {
        let ([.., start, end], mut values) = (span.head, span.fields.values);
        let (out, mut wanted) = (&mut Cursor::new(room), &self.bytes[..]);
        let lead = ..usize::from(self.lead);
        (same(wanted.split_off(lead)?, values.split_off(lead)?) && self.has_parent == span.has_parent())
            .then_some(())?;
        write_time(end, start, out)?;
        for &step in &self.steps {
            let ample = values;
            match step {
                Step::Constant(len) => {
                    same(values.split_off(..len.into())?, wanted.split_off(..len.into())?).then_some(())
                }
                Step::Number(tag) => out.put_start(ample, take_number(tag, &mut values)?.len()),
                Step::Text { common, may_pack } => {
                    let (first, rest) = take_text(&mut values)?.split_at_checked(common.into())?;
                    same(first, wanted.split_off(..common.into())?).then_some(())?;
                    text::write(&ample[ample.len() - values.len() - rest.len()..], rest.len(), may_pack, out)
                }
                Step::EventTime => write_time(u64::from_le_bytes(*values.split_off(..8)?.first_chunk()?), start, out),
            }?;
        }
        Some((out.len(), values))
    }
}
