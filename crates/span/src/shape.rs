//! What has been learnt about the spans of one *shape*, which is a layout of fields and usually a name: how much of
//! each field is worth keeping in their templates.
//!
//! A field starts as [`Keep::Constant`] and only ever moves down the list. So a shape settles after a bounded number
//! of templates, whatever its spans hold.

use crate::field::{Field, Role, hash, tag};
use crate::learner::Map;
use crate::pattern::Pattern;
use crate::text;

/// Shorter content costs little in the values, and is not worth a template for each value that it takes.
const SHORTEST_RECURRING: usize = 12;
/// A shorter common start is more likely chance than structure.
const SHORTEST_COMMON: usize = 4;
const LONGEST_KEPT: usize = 8 << 10;
const FAMILY_LEN: usize = 32;
/// The families of one shape take at most this many bytes.
const FAMILY_BYTES: usize = 8 << 10;
/// A shape that has asked for this many new templates gives up on the fields that vary most.
const MOST_NOVELTIES: u32 = 256;
/// One novelty is forgiven after this many spans, so that slow change is followed for ever.
const SPANS_A_NOVELTY: u32 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Keep {
    /// It has had only one value.
    Constant,
    /// It takes a few values, such as a service's statements. Each gets a template.
    Whole,
    /// Its values differ near their end, as stack traces that end in a message do. Each [`start_len`] gets a template.
    Start,
    /// Its values fall into a few families, as statements with their arguments written in do. Values that agree in
    /// their first [`FAMILY_LEN`] bytes are one family, and what all of those began with gets a template.
    Family,
    /// Only what all its values began with, such as a URL's path up to an ID.
    Common,
}

impl Keep {
    /// The field's value decides which template a span gets.
    pub fn chooses(self) -> bool {
        !matches!(self, Self::Constant | Self::Common)
    }

    /// The part of a choosing field's content by which its template can be looked up.
    #[inline(always)]
    pub fn choosing_part(self, content: &[u8]) -> &[u8] {
        match self {
            Self::Start => &content[..start_len(content.len())],
            Self::Family => &content[..content.len().min(FAMILY_LEN)],
            _ => content,
        }
    }
}

#[derive(Debug)]
struct Habit {
    keep: Keep,
    /// What all the values so far began with.
    common: Vec<u8>,
    /// For [`Keep::Family`]: the same for each family, by a hash of its first bytes.
    families: Map<Vec<u8>>,
    /// The length of the longest value that did not fit its template.
    longest: usize,
    /// The values that were new since the last demotion.
    novelties: u32,
}

#[derive(Debug)]
pub struct Shape {
    habits: Box<[Habit]>,
    /// The places of the fields that choose between its templates.
    pub choosers: Vec<u8>,
    /// The templates that the present habits have made, by [`Shape::choice`], and the general one.
    pub templates: Map<u16>,
    pub general: Option<u16>,
    /// It agrees with the present habits. Only a shape that has a template needs one.
    pub pattern: Option<Pattern>,
    /// Differs between shapes, and changes with the habits.
    pub seed: u64,
    novelties: u32,
    family_room: usize,
    pub weight: usize,
    /// The number of spans that it has had.
    pub spans: u32,
    /// It has had a span since the learner last looked.
    pub is_used: bool,
}

/// A length a little below `len`, of which there are few: a multiple of 32 with at most three significant bits.
#[inline(always)]
fn start_len(len: usize) -> usize {
    let step = (1 << (len | 1).ilog2() >> 2).max(32);
    (len & !(step - 1)).min(LONGEST_KEPT)
}

fn family_of(content: &[u8]) -> u64 {
    hash(0, Keep::Family.choosing_part(content))
}

fn common_len(one: &[u8], other: &[u8]) -> usize {
    one.iter().zip(other).take_while(|(one, other)| one == other).count()
}

impl Habit {
    /// How much of the content goes into a template, if not all. A *general* template serves every span of its shape.
    #[inline(always)]
    fn kept(&self, content: &[u8], is_general: bool) -> Option<usize> {
        match self.keep {
            Keep::Constant => None,
            Keep::Whole if !is_general => None,
            Keep::Start if !is_general => Some(start_len(content.len())),
            Keep::Family if !is_general => Some(self.families.get(&family_of(content)).map_or(0, Vec::len)),
            _ => Some(self.common.len()),
        }
    }

    #[inline(always)]
    fn choice<'a>(&self, content: &'a [u8]) -> &'a [u8] {
        self.kept(content, false).and_then(|len| content.get(..len)).unwrap_or(content)
    }

    /// Makes the habit true of one more value. Returns whether it changed.
    fn widen(&mut self, field: &Field<'_>, family_room: &mut usize) -> bool {
        if field.role == Role::EventTime || self.keep == Keep::Constant && self.common == field.content {
            return false;
        }
        self.longest = self.longest.max(field.content.len());
        let before = (self.keep, self.common.len());
        if self.keep == Keep::Constant {
            let may_recur = tag::has_length(field.tag)
                && field.content.len().max(self.common.len()) >= SHORTEST_RECURRING
                && !text::is_id(field.content);
            self.keep = if may_recur { Keep::Whole } else { Keep::Common };
        }
        if self.keep == Keep::Whole && field.content.len() > LONGEST_KEPT {
            self.demote(field);
        }
        if self.keep == Keep::Family {
            self.widen_family(field, family_room);
        }
        let len = common_len(&self.common, field.content);
        self.common.truncate(if can_split(field) && len >= SHORTEST_COMMON { len } else { 0 });
        before != (self.keep, self.common.len())
    }

    /// A pattern looks a family up for each span, so this changes no habit unless the families outgrow their room.
    fn widen_family(&mut self, field: &Field<'_>, room: &mut usize) {
        let family = family_of(field.content);
        if let Some(common) = self.families.get_mut(&family) {
            return common.truncate(common_len(common, field.content));
        }
        let common = &field.content[..field.content.len().min(FAMILY_BYTES / 4)];
        let Some(left) = room.checked_sub(64 + common.len()) else { return self.demote(field) };
        *room = left;
        self.families.insert(family, common.to_vec());
    }

    fn demote(&mut self, field: &Field<'_>) {
        self.keep = match self.keep {
            Keep::Constant => Keep::Constant,
            Keep::Whole if can_split(field) && start_len(self.longest) > 0 => Keep::Start,
            Keep::Start => Keep::Family,
            _ => Keep::Common,
        };
        self.families = Map::default();
    }
}

/// Only an attribute's text may lie partly in a template.
fn can_split(field: &Field<'_>) -> bool {
    field.role == Role::Attribute && tag::has_length(field.tag)
}

impl Shape {
    pub fn new(seed: u64, fields: &[Field<'_>]) -> Self {
        let habit = |field: &Field<'_>| {
            let common = field.content[..field.content.len().min(LONGEST_KEPT)].to_vec();
            Habit { keep: Keep::Constant, common, families: Map::default(), longest: field.content.len(), novelties: 0 }
        };
        let habits = fields.iter().map(habit).collect();
        let (choosers, templates) = Default::default();
        Self {
            habits,
            choosers,
            templates,
            general: None,
            pattern: None,
            seed,
            novelties: 0,
            family_room: FAMILY_BYTES,
            weight: Self::weight_of(fields),
            spans: 0,
            is_used: true,
        }
    }

    /// The memory that a shape made from these fields takes, with its pattern but without any families.
    pub fn weight_of(fields: &[Field<'_>]) -> usize {
        256 + fields
            .iter()
            .map(|field| 128 + 2 * (field.key.len() + field.content.len().min(LONGEST_KEPT)))
            .sum::<usize>()
    }

    /// False if the span has another number of fields, which takes a collision of hashes.
    pub fn suits(&self, fields: &[Field<'_>]) -> bool {
        fields.len() == self.habits.len()
    }

    #[inline(always)]
    pub fn count_span(&mut self) {
        (self.spans, self.is_used) = (self.spans.wrapping_add(1), true);
        self.novelties = self.novelties.saturating_sub(self.spans.is_multiple_of(SPANS_A_NOVELTY).into());
    }

    /// A hash that is equal for two spans of this shape if they are due the same template.
    #[inline(always)]
    pub fn choice(&self, fields: &[Field<'_>]) -> u64 {
        let choices = self.choosers.iter().map(|&place| usize::from(place));
        choices.fold(self.seed, |seed, place| hash(seed, self.habits[place].choice(fields[place].content)))
    }

    /// The part of a choosing field that belongs in its template. `chooser` is a place in [`Shape::choosers`].
    #[inline(always)]
    pub fn choice_of<'a>(&self, chooser: usize, content: &'a [u8]) -> &'a [u8] {
        self.habits[usize::from(self.choosers[chooser])].choice(content)
    }

    /// How much of each field is kept.
    pub fn keeps(&self) -> Vec<Keep> {
        self.habits.iter().map(|habit| habit.keep).collect()
    }

    /// Notes the template that [`Shape::kept`] made of a span.
    pub fn adopt(&mut self, fields: &[Field<'_>], is_general: bool, number: u16) {
        if is_general {
            self.general = Some(number);
            return;
        }
        self.templates.insert(self.choice(fields), number);
        if self.pattern.is_none() {
            let habits = fields.iter().zip(&self.habits);
            self.pattern = Pattern::new(habits.map(|(field, habit)| (field, habit.keep, &habit.common[..])));
        }
    }

    /// Forgets the templates whose numbers are vacant.
    pub fn forget_templates(&mut self, is_held: impl Fn(u16) -> bool) {
        self.templates.retain(|_, number| is_held(*number));
        self.templates.shrink_to_fit();
        self.general.take_if(|number| !is_held(*number));
    }

    /// For each field, as [`Habit::kept`]. The span must have been passed to [`Shape::widen`].
    pub fn kept(&self, fields: &[Field<'_>], is_general: bool) -> impl Iterator<Item = Option<usize>> {
        self.habits.iter().zip(fields).map(move |(habit, field)| habit.kept(field.content, is_general))
    }

    pub fn widen(&mut self, fields: &[Field<'_>]) {
        if self
            .habits
            .iter_mut()
            .zip(fields)
            .fold(false, |changed, (habit, field)| habit.widen(field, &mut self.family_room) | changed)
        {
            self.habits_changed();
        }
    }

    /// Counts a span whose choice was new. `is_new` says the same of a hash of one field's value.
    pub fn note_novelty(&mut self, fields: &[Field<'_>], mut is_new: impl FnMut(u64) -> bool) {
        for place in self.choosers.iter().map(|&place| usize::from(place)) {
            let habit = &mut self.habits[place];
            let value = hash(self.seed ^ (1 + place as u64), habit.choice(fields[place].content));
            habit.novelties = habit.novelties.saturating_add(is_new(value).into());
        }
        self.novelties += 1;
        if self.novelties < MOST_NOVELTIES {
            return;
        }
        let most = self.habits.iter().map(|habit| habit.novelties).max().unwrap_or(0);
        for (habit, field) in self.habits.iter_mut().zip(fields) {
            if std::mem::take(&mut habit.novelties) >= most.div_ceil(2) {
                habit.demote(field);
            }
        }
        self.novelties = 0;
        self.habits_changed();
    }

    fn habits_changed(&mut self) {
        let chooses = |&place: &u8| self.habits[usize::from(place)].keep.chooses();
        self.choosers = (0..self.habits.len() as u8).filter(chooses).collect();
        (self.templates, self.general, self.pattern) = Default::default();
        self.seed = hash(self.seed, b"changed");
    }
}
