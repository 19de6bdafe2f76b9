//! A layout: the fields that many templates share, and which of those fields vary from span to span.

use backtrail_model::proto::{Value, read_varint, write_varint};
use backtrail_rules::is_status_key;
use backtrail_span::{Role, SlotRef, Template, tag};

use crate::term::{self, Key, Term};

/// How a field is stored, and how its search terms are found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// An attribute's string or bytes.
    Text,
    /// An attribute's integer.
    Integer,
    /// An attribute's boolean or double.
    Scalar,
    /// A number that is no attribute, and has no terms.
    Number,
    Name,
    /// Any other field that has a length.
    Sized,
    EventTime,
}

/// A slot that has content.
#[derive(Clone, Copy, Debug)]
pub struct Field {
    pub key: Key,
    pub kind: Kind,
    pub tag: u8,
    pub place: u16,
}

#[derive(Debug)]
pub struct Layout {
    pub variables: Box<[Field]>,
    pub constants: Box<[Field]>,
    /// For each slot, one if it has a rest and otherwise zero.
    pub varies: Box<[u8]>,
    /// Some span of this layout can have failed.
    pub may_fail: bool,
    /// It has no constants.
    pub template: Template,
}

impl Layout {
    pub fn parse(template: &[u8], varies: &[u8]) -> Option<Self> {
        let template = Template::parse(template).ok().filter(|template| template.slots().len() == varies.len())?;
        let fields = |are_variable: bool| {
            let slots = template.slots().zip(0..).filter(|(slot, _)| slot.role.has_content());
            let wanted = slots.filter(|&(_, place)| (varies[usize::from(place)] != 0) == are_variable);
            wanted
                .map(|(slot, place)| Field { key: Key::of(slot.key), kind: kind_of(slot), tag: slot.tag, place })
                .collect()
        };
        Some(Self {
            variables: fields(true),
            constants: fields(false),
            varies: varies.into(),
            may_fail: template.may_tell_outcome(is_status_key),
            template,
        })
    }

    /// Passes on the hashes of one field's terms, as [`term::of_spans`] finds them in OTLP.
    #[inline(always)]
    pub fn terms(&self, field: Field, content: &[u8], service: &str, each: &mut impl FnMut(u64)) {
        match field.kind {
            Kind::Text => each(field.key.with_text(content)),
            Kind::Integer => {
                read_varint(&mut &*content).inspect(|&it| each(field.key.with_integer(it as i64)));
            }
            Kind::Number | Kind::EventTime => {}
            Kind::Scalar | Kind::Name | Kind::Sized => self.rare_terms(field, content, service, each),
        }
    }

    #[inline(never)]
    fn rare_terms(&self, field: Field, content: &[u8], service: &str, each: &mut impl FnMut(u64)) {
        let (slot, each) = (self.template.slot(field.place.into()), &mut |term: Term<'_>| each(term.hash()));
        if slot.role == Role::Attribute {
            let mut value = Vec::with_capacity(content.len() + 8);
            write_varint(&mut value, slot.tag.into());
            if tag::has_length(slot.tag) {
                write_varint(&mut value, content.len() as u64);
            }
            value.extend_from_slice(content);
            term::of_value(slot.key, &value, 0, each);
        } else if !slot.in_event {
            term::of_span_field(service.as_bytes(), ((slot.tag >> 3).into(), Value::Bytes(content)), each);
        } else if slot.tag == tag::EVENT_ATTRIBUTE {
            term::of_pair(content, each);
        }
    }
}

fn kind_of(slot: SlotRef<'_>) -> Kind {
    // The tags of an `AnyValue`.
    const STRING: u8 = 1 << 3 | 2;
    const INTEGER: u8 = 3 << 3;
    const BYTES: u8 = 7 << 3 | 2;
    match (slot.role, slot.tag) {
        (Role::EventTime, _) => Kind::EventTime,
        (Role::Attribute, STRING | BYTES) => Kind::Text,
        (Role::Attribute, INTEGER) => Kind::Integer,
        (Role::Plain, tag::NAME) if !slot.in_event => Kind::Name,
        (_, tag) if tag::has_length(tag) => Kind::Sized,
        (Role::Attribute, _) => Kind::Scalar,
        _ => Kind::Number,
    }
}
