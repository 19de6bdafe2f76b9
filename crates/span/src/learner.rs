//! Choosing and making templates for a stream of spans, in bounded memory.

use std::collections::HashMap;
use std::sync::Arc;

use backtrail_model::record::Malformed;
use foldhash::fast::FixedState;

use crate::field::{Scanned, hash};
use crate::shape::Shape;
use crate::template::Template;

/// A shape or template is made for the span that is the third to need it.
const SIGHTINGS_NEEDED: u16 = 3;
const SIGHTING_SLOTS: usize = 1 << 13;
/// Shapes are swept after this many spans.
const SWEEP_SPANS: u32 = 1 << 16;
/// A shape is learnt afresh after this many spans, so that a spell of odd ones does not mark it for ever.
const SHAPE_LIFE_SPANS: u32 = 1 << 20;

type Map<V> = HashMap<u64, V, FixedState>;

#[derive(Debug)]
struct Held {
    template: Arc<Template>,
    used_at: u64,
}

/// Numbers templates from 1. A number keeps its template until [`Learner::retire`] frees it. The same spans in the
/// same order always give the same result.
#[derive(Debug)]
pub struct Learner {
    table: Table,
    shapes: Map<Shape>,
    shape_bytes: usize,
    sightings: Sightings,
    spans: u32,
}

#[derive(Debug)]
struct Table {
    held: Vec<Option<Held>>,
    by_id: Map<u16>,
    /// By [`Shape::choice`]. It is only a cache: each span is compared with the template that it finds here.
    by_choice: Map<u16>,
    bytes: usize,
    budget: usize,
    now: u64,
    changed: Vec<u16>,
}

/// Counts how often each hash was seen lately. A slot has 14 bits of a hash and a count, and the newest takes it.
#[derive(Debug)]
struct Sightings(Box<[u16; SIGHTING_SLOTS]>);

impl Sightings {
    /// Returns the count with this one, up to [`SIGHTINGS_NEEDED`].
    fn note(&mut self, hash: u64) -> u16 {
        let (slot, check) = (&mut self.0[hash as usize % SIGHTING_SLOTS], (hash >> 48) as u16 & !3);
        let count = if *slot & !3 == check { (*slot & 3) + 1 } else { 1 }.min(SIGHTINGS_NEEDED);
        *slot = check | count;
        count
    }
}

impl Learner {
    /// Its templates take at most `budget_bytes` of memory, and what it knows of shapes as much again.
    pub fn new(budget_bytes: usize) -> Self {
        let (by_id, by_choice, changed) = Default::default();
        Self {
            table: Table { held: vec![None], by_id, by_choice, bytes: 0, budget: budget_bytes, now: 0, changed },
            shapes: Map::default(),
            shape_bytes: 0,
            sightings: Sightings(Box::new([0; _])),
            spans: 0,
        }
    }

    #[inline]
    pub fn get(&self, number: u16) -> Option<&Arc<Template>> {
        Some(&self.table.held.get(usize::from(number))?.as_ref()?.template)
    }

    pub fn numbers(&self) -> impl Iterator<Item = u16> {
        (0..=u16::MAX).take(self.table.held.len()).filter(|&number| self.get(number).is_some())
    }

    /// Appends the values of an OTLP `Span`, and returns the number of their template. For a span that fits no
    /// template it appends nothing.
    pub fn encode(&mut self, span: &[u8], values: &mut Vec<u8>) -> Option<u16> {
        let mut scanned = Scanned::default();
        scanned.scan(span)?;
        self.spans = self.spans.wrapping_add(1);
        if self.spans.is_multiple_of(SWEEP_SPANS) {
            self.sweep_shapes();
        }
        let named = hash(scanned.layout, scanned.name);
        let shape = match self.shapes.get_mut(&named) {
            Some(shape) => shape,
            None => {
                let key = self.find_shape(named, &scanned)?;
                self.shapes.get_mut(&key)?
            }
        };
        if !shape.take(&scanned.fields) {
            return None;
        }
        let known = self.table.encode(shape.choice(&scanned.fields), &scanned, values);
        known.or_else(|| learn(shape, &scanned, &mut self.table, &mut self.sightings, values))
    }

    /// The key of the shape for a span whose name has none yet. Spans whose names do not recur share the shape of
    /// their layout, and named shapes leave a quarter of the budget for those.
    #[inline(never)]
    fn find_shape(&mut self, named: u64, span: &Scanned<'_>) -> Option<u64> {
        let (budget, nameless) = (self.table.budget, hash(!span.layout, &[]));
        for (key, budget) in [(named, budget / 4 * 3), (nameless, budget)] {
            if self.shapes.contains_key(&key) {
                return Some(key);
            }
            if self.sightings.note(key) == SIGHTINGS_NEEDED
                && self.shape_bytes + Shape::weight_of(&span.fields) <= budget
            {
                let shape = Shape::new(hash(key, &self.spans.to_le_bytes()), &span.fields);
                self.shape_bytes += shape.weight();
                self.shapes.insert(key, shape);
                return Some(key);
            }
        }
        None
    }

    #[cold]
    fn sweep_shapes(&mut self) {
        let is_crowded = self.shape_bytes > self.table.budget / 2;
        self.shapes
            .retain(|_, shape| (std::mem::take(&mut shape.is_used) || !is_crowded) && shape.spans < SHAPE_LIFE_SPANS);
        self.shape_bytes = self.shapes.values().map(Shape::weight).sum();
    }

    /// Sets the time, in any unit, at which the templates of the next spans count as used.
    pub fn set_time(&mut self, now: u64) {
        self.table.now = now;
    }

    /// Frees the numbers and the room of the templates that were last used before `time`.
    pub fn retire(&mut self, time: u64) {
        for number in (0..=u16::MAX).take(self.table.held.len()) {
            if self.table.held[usize::from(number)].as_ref().is_some_and(|held| held.used_at < time) {
                self.table.set(number, None);
                self.table.changed.push(number);
            }
        }
    }

    /// The numbers that have gained or lost a template since the last call. Whoever retires templates must call it.
    pub fn take_changed(&mut self) -> Vec<u16> {
        std::mem::take(&mut self.table.changed)
    }

    /// Gives a number the template that an earlier learner had for it, or none. It counts as used now.
    pub fn restore(&mut self, number: u16, template: Option<&[u8]>) -> Result<(), Malformed> {
        let template = template.map(Template::parse).transpose()?;
        (number != 0).then(|| self.table.set(number, template)).ok_or(Malformed)
    }
}

/// For a span that did not fit the template of its choice, or whose choice has none.
#[inline(never)]
fn learn(
    shape: &mut Shape,
    span: &Scanned<'_>,
    table: &mut Table,
    sightings: &mut Sightings,
    values: &mut Vec<u8>,
) -> Option<u16> {
    shape.widen(&span.fields);
    let choice = shape.choice(&span.fields);
    match sightings.note(!choice) {
        1 => shape.note_novelty(&span.fields, |value| sightings.note(value) == 1),
        SIGHTINGS_NEEDED if table.add(choice, shape, span, false) => return table.encode(choice, span, values),
        _ => {}
    }
    let general = shape.general_choice();
    table.encode(general, span, values).or_else(|| {
        // The habits must have held for a few spans, or each change to them would leave a template behind.
        let is_settled = sightings.note(general) == SIGHTINGS_NEEDED;
        (is_settled && table.add(general, shape, span, true)).then(|| table.encode(general, span, values))?
    })
}

impl Table {
    #[inline(always)]
    fn encode(&mut self, choice: u64, span: &Scanned<'_>, values: &mut Vec<u8>) -> Option<u16> {
        let number = *self.by_choice.get(&choice)?;
        let held = self.held[usize::from(number)].as_mut()?;
        held.template.encode(span, values).then(|| {
            held.used_at = self.now;
            number
        })
    }

    /// Gives the choice the template that the shape's habits make of this span. False if there is no room for it.
    fn add(&mut self, choice: u64, shape: &Shape, span: &Scanned<'_>, is_general: bool) -> bool {
        let mut bytes = Vec::new();
        for (field, kept) in span.fields.iter().zip(shape.kept(&span.fields, is_general)) {
            Template::write_slot(field, kept, &mut bytes);
        }
        let known = self.by_id.get(&Template::id_of(&bytes)).copied();
        let Some(number) = known.or_else(|| self.insert(&bytes, is_general)) else { return false };
        // Each change to a shape's habits leaves choices behind.
        if self.by_choice.len() > 256 + 4 * self.by_id.len() {
            self.by_choice.clear();
        }
        self.by_choice.insert(choice, number);
        true
    }

    /// A quarter of the budget is kept for general templates, each of which serves many more spans.
    fn insert(&mut self, bytes: &[u8], is_general: bool) -> Option<u16> {
        let room = if is_general { self.budget } else { self.budget / 4 * 3 }.checked_sub(self.bytes + bytes.len())?;
        let template = Template::parse(bytes).ok().filter(|template| template.weight() - bytes.len() <= room)?;
        let vacant = self.held.iter().skip(1).position(Option::is_none);
        let number = u16::try_from(vacant.map_or(self.held.len(), |place| place + 1)).ok()?;
        self.set(number, Some(template));
        self.changed.push(number);
        Some(number)
    }

    fn set(&mut self, number: u16, template: Option<Template>) {
        self.held.resize_with(self.held.len().max(usize::from(number) + 1), || None);
        let place = &mut self.held[usize::from(number)];
        if let Some(old) = place.take() {
            self.bytes -= old.template.weight();
            self.by_id.remove(&old.template.id());
        }
        if let Some(template) = template {
            self.bytes += template.weight();
            self.by_id.insert(template.id(), number);
            *place = Some(Held { template: Arc::new(template), used_at: self.now });
        }
    }
}
