//! *Plans*: the way from an [`Inline`] span to a template's values, quick enough for a request thread.
//!
//! A hash of a span's layout and name finds its plan. Where some fields choose between templates, that plan only
//! hashes those, which finds a second one. Hashes merely propose: the last plan compares the layout and every constant
//! of its template with the span's own bytes.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

use backtrail_model::cursor::Cursor;
use backtrail_model::proto::write_varint;

use crate::field::{Role, hash, same, tag, take_number};
use crate::inline::{Inline, take_content, take_text};
use crate::shape::Keep;
use crate::template::{Template, write_time};
use crate::text;

/// The low bits of an index entry are its plan's place plus one, and the others are those of its hash.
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
    /// False if the template serves spans of any name, and so a better one may still be learnt.
    pub is_named: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Plan {
    /// The tag and habit of each field that has a value, up to the last that chooses.
    Choose { seed: u64, fields: Box<[(u8, Keep)]> },
    Fill(Fill),
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Fill {
    pub template: u16,
    has_parent: bool,
    layout_len: u32,
    /// The values after the last step stay as they are.
    steps: Box<[Step]>,
    /// The layout, and then what each step compares.
    bytes: Box<[u8]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    /// So many bytes of fields that are wholly in the template.
    Constant(u16),
    /// A number with this tag.
    Number(u8),
    /// Text of which the template has the first `common` bytes. The rest is packed, if it `may_pack` and is an ID.
    Text { common: u16, may_pack: bool },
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

    /// Writes to `room` what follows the [fixed part](crate::FIXED_LEN) of the span's values, if a plan fits it.
    #[inline(always)]
    pub fn encode<'a>(&self, span: &Inline<'a>, room: &mut [u8]) -> Option<Planned<'a>> {
        let [named, nameless] = Self::hashes(span);
        let (mut plan, is_named) = match self.get(named) {
            Some(plan) => (plan, true),
            None => (self.get(nameless)?, false),
        };
        if let Plan::Choose { seed, fields } = plan {
            plan = self.get(choice(*seed, fields, span.fields.values)?)?;
        }
        let (Plan::Fill(fill), mut out) = (plan, Cursor::new(room)) else { return None };
        let rest = fill.run(span, &mut out)?;
        Some(Planned { template: fill.template, written: out.len(), rest, is_named })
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
        self.plans.get(((self.entry(hash).1 & PLACE_BITS) as usize).wrapping_sub(1))?.get()
    }

    /// Puts a plan at a place that is still empty, and makes it the one for its hash. `None` if there is no such place.
    pub(crate) fn put(&self, place: usize, hash: u64, plan: Plan) -> Option<()> {
        self.plans.get(place)?.set(plan).ok()?;
        self.entry(hash).0.store(hash & !PLACE_BITS | (place as u64 + 1), Ordering::Release);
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
    /// The memory that it takes.
    pub fn weight(&self) -> usize {
        match self {
            Self::Choose { fields, .. } => size_of_val(&**fields),
            Self::Fill(fill) => size_of_val(&*fill.steps) + fill.bytes.len(),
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
        let (mut steps, mut bytes) = (Vec::new(), sample.fields.layout.to_vec());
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
        while steps.pop_if(|step| matches!(step, Step::Number(_) | Step::Text { common: 0, may_pack: false })).is_some() {}
        let (has_parent, layout_len) = (sample.has_parent(), sample.fields.layout.len() as u32);
        Some(Self { template: 0, has_parent, layout_len, steps: steps.into(), bytes: bytes.into() })
    }

    /// Returns the values that follow those written.
    #[inline(always)]
    fn run<'a>(&self, span: &Inline<'a>, out: &mut Cursor<'_>) -> Option<&'a [u8]> {
        let ([.., start, end], mut values) = (span.head, span.fields.values);
        let (layout, mut wanted) = self.bytes.split_at_checked(self.layout_len as usize)?;
        (layout == span.fields.layout && self.has_parent == span.has_parent()).then_some(())?;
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
        Some(values)
    }
}
