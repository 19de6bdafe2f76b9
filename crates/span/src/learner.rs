//! Choosing and making templates for a stream of spans, in bounded memory.

use std::cell::OnceCell;
use std::collections::HashMap;
use std::sync::Arc;

use backtrail_model::cursor::{Cursor, SLACK};
use backtrail_model::record::Malformed;
use foldhash::fast::FixedState;

use crate::FIXED_LEN;
use crate::field::{Scanned, find_name, hash, same};
use crate::pattern::Choices;
use crate::shape::{Keep, Shape};
use crate::slots::Places;
use crate::template::Template;

/// A shape or template is made for the span that is the third to need it.
const SIGHTINGS_NEEDED: u16 = 3;
const SIGHTING_SETS: usize = 1 << 11;
const GUESS_SLOTS: usize = 1 << 9;
/// Shapes are swept after this many spans.
const SWEEP_SPANS: u32 = 1 << 16;
/// A shape is learnt afresh after this many spans, so that a spell of odd ones does not mark it for ever.
const SHAPE_LIFE_SPANS: u32 = 1 << 20;

pub(crate) type Map<V> = HashMap<u64, V, FixedState>;

#[derive(Debug)]
struct Held {
    template: Arc<Template>,
    used_at: u64,
    marks: OnceCell<Option<Places>>,
}

/// Numbers templates from 1. A number keeps its template until [`Learner::retire`] frees it. The same spans in the
/// same order always give the same result.
#[derive(Debug)]
pub struct Learner {
    table: Table,
    shapes: Map<Shape>,
    shape_bytes: usize,
    /// By a hash of a name: the keys of the last two shapes that had it.
    guesses: Box<[[u64; 2]; GUESS_SLOTS]>,
    sightings: Sightings,
    spans: u32,
}

#[derive(Debug)]
struct Table {
    held: Vec<Option<Held>>,
    by_id: Map<u16>,
    bytes: usize,
    budget: usize,
    now: u64,
    changed: Vec<u16>,
}

/// What has been learnt about spans like a given one.
pub(crate) struct Lesson {
    pub template: Arc<Template>,
    /// How much of each field its shape keeps, and that shape's [`Shape::seed`].
    pub keeps: Vec<Keep>,
    pub seed: u64,
    /// The shape is for this name alone.
    pub is_named: bool,
}

/// Counts how often each hash was seen lately. A slot has 14 bits of a hash and a count, and a set of slots keeps its
/// newest hashes. With one slot to a set, two values that took turns in it would each seem new for ever.
#[derive(Debug)]
struct Sightings(Box<[[u16; 4]; SIGHTING_SETS]>);

impl Sightings {
    /// Returns the count with this one, up to [`SIGHTINGS_NEEDED`].
    fn note(&mut self, hash: u64) -> u16 {
        let (set, check) = (&mut self.0[hash as usize % SIGHTING_SETS], (hash >> 48) as u16 & !3);
        let found = set.iter().position(|slot| slot & !3 == check);
        let count = found.map_or(1, |place| (set[place] & 3) + 1).min(SIGHTINGS_NEEDED);
        set[..=found.unwrap_or(3)].rotate_right(1);
        set[0] = check | count;
        count
    }
}

impl Learner {
    /// Its templates take at most `budget_bytes` of memory, and what it knows of shapes as much again.
    pub fn new(budget_bytes: usize) -> Self {
        let (by_id, changed) = Default::default();
        Self {
            table: Table { held: vec![None], by_id, bytes: 0, budget: budget_bytes, now: 0, changed },
            shapes: Map::default(),
            shape_bytes: 0,
            guesses: Box::new([[0; 2]; _]),
            sightings: Sightings(Box::new([[0; _]; _])),
            spans: 0,
        }
    }

    #[inline]
    pub fn get(&self, number: u16) -> Option<&Arc<Template>> {
        Some(&self.table.held.get(usize::from(number))?.as_ref()?.template)
    }

    /// A template, and the slots that `mark` picks from it. That is asked once for each template until [`Learner::forget_marks`].
    #[inline]
    pub fn get_marked(
        &self,
        number: u16,
        mark: impl FnOnce(&Template) -> Option<Places>,
    ) -> Option<(&Arc<Template>, Option<Places>)> {
        let held = self.table.held.get(usize::from(number))?.as_ref()?;
        Some((&held.template, *held.marks.get_or_init(|| mark(&held.template))))
    }

    pub fn forget_marks(&mut self) {
        self.table.held.iter_mut().flatten().for_each(|held| held.marks = OnceCell::new());
    }

    pub fn numbers(&self) -> impl Iterator<Item = u16> {
        (0..=u16::MAX).take(self.table.held.len()).filter(|&number| self.get(number).is_some())
    }

    /// Appends the values of an OTLP `Span`, and returns the number of their template. For a span that fits no
    /// template it appends nothing.
    pub fn encode(&mut self, span: &[u8], values: &mut Vec<u8>) -> Option<u16> {
        let before = values.len();
        values.resize(before + Self::room_for(span), 0);
        let encoded = self.encode_into(span, &mut values[before..]);
        values.truncate(before + encoded.map_or(0, |(_, len)| len));
        encoded.map(|(number, _)| number)
    }

    /// The room that [`Learner::encode_into`] needs. Only the fixed start of the values can make a span longer.
    #[inline]
    pub fn room_for(span: &[u8]) -> usize {
        span.len() + FIXED_LEN + 2 * SLACK
    }

    /// As [`Learner::encode`], to the start of `room`, any of which it may overwrite. It also returns the values' length.
    pub fn encode_into(&mut self, span: &[u8], room: &mut [u8]) -> Option<(u16, usize)> {
        self.spans = self.spans.wrapping_add(1);
        if self.spans.is_multiple_of(SWEEP_SPANS) {
            self.sweep_shapes();
        }
        let slot = hash(0, find_name(span).unwrap_or_default()) as usize % GUESS_SLOTS;
        for key in self.guesses[slot] {
            let encoded = self.shapes.get_mut(&key).and_then(|shape| self.table.encode_quickly(shape, span, room));
            if encoded.is_some() {
                return encoded;
            }
        }
        self.encode_slowly(span, slot, room)
    }

    #[inline(never)]
    fn encode_slowly(&mut self, span: &[u8], guess_slot: usize, room: &mut [u8]) -> Option<(u16, usize)> {
        let mut scanned = Scanned::default();
        scanned.scan(span)?;
        let [named, _] = shape_keys(&scanned);
        let key = self.find_shape(&scanned)?;
        // A shape without a name is never guessed, or it would take the spans from which a named one is learnt.
        let guesses = &mut self.guesses[guess_slot];
        if key == named && !guesses.contains(&key) {
            *guesses = [key, guesses[0]];
        }
        let shape = self.shapes.get_mut(&key).filter(|shape| shape.suits(&scanned.fields))?;
        shape.count_span();
        let known = self.table.encode(shape.templates.get(&shape.choice(&scanned.fields)).copied(), &scanned, room);
        known.or_else(|| learn(shape, &scanned, &mut self.table, &mut self.sightings, room))
    }

    /// The key of the shape for a span, which is made if it recurs. Spans whose names do not recur share the shape of
    /// their layout, and named shapes leave a quarter of the budget for those.
    fn find_shape(&mut self, span: &Scanned<'_>) -> Option<u64> {
        let (budget, [named, nameless]) = (self.table.budget, shape_keys(span));
        for (key, budget) in [(named, budget / 4 * 3), (nameless, budget)] {
            if self.shapes.contains_key(&key) {
                return Some(key);
            }
            if self.sightings.note(key) == SIGHTINGS_NEEDED
                && self.shape_bytes + Shape::weight_of(&span.fields) <= budget
            {
                let shape = Shape::new(hash(key, &self.spans.to_le_bytes()), &span.fields);
                self.shape_bytes += shape.weight;
                self.shapes.insert(key, shape);
                return Some(key);
            }
        }
        None
    }

    /// The span's own template, if it has one other than its shape's general one. Nothing is learnt from this.
    pub(crate) fn lesson(&mut self, span: &[u8], room: &mut [u8]) -> Option<Lesson> {
        let mut scanned = Scanned::default();
        scanned.scan(span)?;
        let [named, nameless] = shape_keys(&scanned).map(|key| self.shapes.get(&key));
        let shape = named.or(nameless).filter(|shape| shape.suits(&scanned.fields))?;
        let (number, _) =
            self.table.encode(shape.templates.get(&shape.choice(&scanned.fields)).copied(), &scanned, room)?;
        let template = Arc::clone(self.get(number)?);
        Some(Lesson { template, keeps: shape.keeps(), seed: shape.seed, is_named: named.is_some() })
    }

    /// The number here of a template that was made elsewhere, if there is room for it. It counts as used now.
    pub fn adopt(&mut self, template: &Template) -> Option<u16> {
        self.table.intern(template.as_bytes(), false).inspect(|&number| self.touch(number))
    }

    /// The template counts as used now.
    #[inline]
    pub fn touch(&mut self, number: u16) {
        if let Some(Some(held)) = self.table.held.get_mut(usize::from(number)) {
            held.used_at = self.table.now;
        }
    }

    #[cold]
    fn sweep_shapes(&mut self) {
        let is_crowded = self.shape_bytes > self.table.budget / 2;
        self.shapes
            .retain(|_, shape| (std::mem::take(&mut shape.is_used) || !is_crowded) && shape.spans < SHAPE_LIFE_SPANS);
        self.shape_bytes = self.shapes.values().map(|shape| shape.weight).sum();
    }

    /// Sets the time, in any unit, at which the templates of the next spans count as used.
    pub fn set_time(&mut self, now: u64) {
        self.table.now = now;
    }

    /// Whether its templates take over half of their budget.
    pub fn is_crowded(&self) -> bool {
        self.table.bytes > self.table.budget / 2
    }

    /// Frees the numbers and the room of the templates that were last used before `time`. Returns whether there were any.
    pub fn retire(&mut self, time: u64) -> bool {
        let changed = self.table.changed.len();
        for number in (0..=u16::MAX).take(self.table.held.len()) {
            if self.table.held[usize::from(number)].as_ref().is_some_and(|held| held.used_at < time) {
                self.table.set(number, None);
                self.table.changed.push(number);
            }
        }
        if self.table.changed.len() > changed {
            let held = &self.table.held;
            self.shapes
                .values_mut()
                .for_each(|shape| shape.forget_templates(|number| held[usize::from(number)].is_some()));
        }
        self.table.changed.len() > changed
    }

    /// The numbers that have gained or lost a template since the last call. Whoever retires templates must call it.
    pub fn take_changed(&mut self) -> Vec<u16> {
        std::mem::take(&mut self.table.changed)
    }

    /// Gives a number the template that an earlier learner had for it, or none. It counts as used now.
    pub fn restore(&mut self, number: u16, template: Option<&[u8]>) -> Result<(), Malformed> {
        let template = template.map(Template::parse).transpose()?;
        self.shapes.values_mut().for_each(|shape| shape.forget_templates(|other| other != number));
        (number != 0).then(|| self.table.set(number, template)).ok_or(Malformed)
    }
}

/// The keys of the shapes that a span may have: with its name, and without.
fn shape_keys(span: &Scanned<'_>) -> [u64; 2] {
    [hash(span.layout, span.name), hash(!span.layout, &[])]
}

/// For a span that did not fit the template of its choice, or whose choice has none.
#[inline(never)]
fn learn(
    shape: &mut Shape,
    span: &Scanned<'_>,
    table: &mut Table,
    sightings: &mut Sightings,
    room: &mut [u8],
) -> Option<(u16, usize)> {
    shape.widen(&span.fields);
    match sightings.note(shape.choice(&span.fields)) {
        1 => shape.note_novelty(&span.fields, |value| sightings.note(value) == 1),
        SIGHTINGS_NEEDED if let Some(number) = table.add(shape, span, false) => {
            return table.encode(Some(number), span, room);
        }
        _ => {}
    }
    // The habits must have held for a few spans, or each change to them would leave a template behind.
    if shape.general.is_none() && sightings.note(!shape.seed) == SIGHTINGS_NEEDED {
        table.add(shape, span, true);
    }
    table.encode(shape.general, span, room)
}

impl Table {
    /// The pattern has checked all that the shape's templates have in common, so only the choices are left to compare.
    #[inline(always)]
    fn encode_quickly(&mut self, shape: &mut Shape, span: &[u8], room: &mut [u8]) -> Option<(u16, usize)> {
        let (mut choices, mut values) = (Choices::new(), Cursor::new(room));
        shape.pattern.as_ref()?.encode(shape, span, &mut choices, &mut values)?;
        let number = *shape.templates.get(&choices.iter().fold(shape.seed, |seed, choice| hash(seed, choice)))?;
        let held = self.held[usize::from(number)].as_mut()?;
        for (&place, choice) in shape.choosers.iter().zip(&choices) {
            same(held.template.constant(place.into())?, choice).then_some(())?;
        }
        held.used_at = self.now;
        shape.count_span();
        Some((number, values.len()))
    }

    fn encode(&mut self, number: Option<u16>, span: &Scanned<'_>, room: &mut [u8]) -> Option<(u16, usize)> {
        let held = self.held[usize::from(number?)].as_mut()?;
        let mut values = Cursor::new(room);
        held.template.encode(span, &mut values)?;
        held.used_at = self.now;
        Some((number?, values.len()))
    }

    /// Gives the shape the template that its habits make of this span, if there is room for it.
    fn add(&mut self, shape: &mut Shape, span: &Scanned<'_>, is_general: bool) -> Option<u16> {
        let mut bytes = Vec::new();
        for (field, kept) in span.fields.iter().zip(shape.kept(&span.fields, is_general)) {
            Template::write_slot(field, kept, &mut bytes);
        }
        self.intern(&bytes, is_general).inspect(|&number| shape.adopt(&span.fields, is_general, number))
    }

    fn intern(&mut self, bytes: &[u8], is_general: bool) -> Option<u16> {
        let Some(&number) = self.by_id.get(&Template::id_of(bytes)) else { return self.insert(bytes, is_general) };
        (self.held[usize::from(number)].as_ref()?.template.as_bytes() == bytes).then_some(number)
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
            *place = Some(Held { template: Arc::new(template), used_at: self.now, marks: OnceCell::new() });
        }
    }
}
