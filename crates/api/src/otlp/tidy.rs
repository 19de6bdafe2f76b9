//! Making a client's bytes fit for any reader.
//!
//! A *tidy* message is well formed, has valid UTF-8 and IDs, nests no deeper than common parsers allow, has each
//! single field once, and has the items of each list side by side. One untidy span would otherwise make a reader
//! refuse the whole trace.

use std::borrow::Cow;

use backtrail_model::proto::{Fields, Value, write_field};
use backtrail_pack::term::MAX_VALUE_DEPTH;

use super::protobuf::write_attribute;
use super::schema::{Schema, Type};

/// A span, resource or scope, made tidy. If any of it cannot be kept, its original bytes become an attribute.
#[inline]
pub(crate) fn tidy<'a>(schema: &Schema, message: &'a [u8]) -> Cow<'a, [u8]> {
    if is_tidy(schema, message, 0) {
        return Cow::Borrowed(message);
    }
    let mut lost = false;
    let mut repaired = repair(schema, message, 0, &mut lost);
    if lost {
        write_attribute(&mut repaired, schema.attributes, "backtrail.malformed", (7, Value::Bytes(message)));
        repaired = repair(schema, &repaired, 0, &mut lost);
    }
    Cow::Owned(repaired)
}

/// Whether the value is of this type, without looking inside it.
#[inline]
fn fits(kind: Type, value: Value<'_>, depth: u32) -> bool {
    match (kind, value) {
        (Type::Id(len), Value::Bytes(id)) => id.len() == len || id.is_empty(),
        (Type::Message(inner) | Type::List(inner), Value::Bytes(_)) => !inner.is_value || depth < MAX_VALUE_DEPTH,
        (Type::Text | Type::Texts | Type::Blob, Value::Bytes(_))
        | (Type::Bool | Type::Int64 | Type::Uint32 | Type::Enum(_), Value::Varint(_))
        | (Type::Fixed64 | Type::Double, Value::Fixed64(_))
        | (Type::Fixed32, Value::Fixed32(_)) => true,
        _ => false,
    }
}

fn is_tidy(schema: &Schema, message: &[u8], depth: u32) -> bool {
    let depth = depth + u32::from(schema.is_value);
    let (mut fields, mut seen, mut last) = (Fields::new(message), 0u32, 0);
    for (number, value) in &mut fields {
        let Some((_, kind)) = schema.field(number) else { continue };
        let is_repeat = if schema.is_value { seen != 0 } else { seen & 1 << number != 0 };
        if !fits(kind, value, depth) || (is_repeat && !(kind.repeats() && number == last)) {
            return false;
        }
        (seen, last) = (seen | 1 << number, number);
        let is_sound = match (kind, value) {
            (Type::Text | Type::Texts, Value::Bytes(text)) => text.is_ascii() || str::from_utf8(text).is_ok(),
            (Type::Message(inner) | Type::List(inner), Value::Bytes(bytes)) => is_tidy(inner, bytes, depth),
            _ => true,
        };
        if !is_sound {
            return false;
        }
    }
    fields.rest().is_empty()
}

/// Rewrites the message field by field, by protobuf's rules: the last of a single value wins, and messages merge.
fn repair(schema: &Schema, message: &[u8], depth: u32, lost: &mut bool) -> Vec<u8> {
    let depth = depth + u32::from(schema.is_value);
    let (mut fields, mut present, mut unknown) = (Fields::new(message), 0u32, Vec::new());
    for (number, value) in &mut fields {
        match schema.field(number) {
            None => write_field(&mut unknown, number, value),
            Some((_, kind)) if !fits(kind, value, depth) => *lost = true,
            Some(_) if schema.is_value => present = 1 << number,
            Some(_) => present |= 1 << number,
        }
    }
    *lost |= !fields.rest().is_empty();

    let mut out = Vec::with_capacity(message.len());
    for (number, kind) in schema.numbers().filter(|(number, _)| present & 1 << number != 0) {
        let values = Fields::new(message).filter(|&(found, value)| found == number && fits(kind, value, depth));
        let values = values.map(|(_, value)| value);
        let mut write = |value: Value<'_>, lost: &mut bool| match (kind, value) {
            (Type::Text | Type::Texts, Value::Bytes(text)) => {
                write_field(&mut out, number, Value::Bytes(String::from_utf8_lossy(text).as_bytes()));
            }
            (Type::Message(inner) | Type::List(inner), Value::Bytes(bytes)) => {
                write_field(&mut out, number, Value::Bytes(&repair(inner, bytes, depth, lost)));
            }
            _ => write_field(&mut out, number, value),
        };
        match kind {
            Type::List(_) | Type::Texts => values.for_each(|value| write(value, lost)),
            Type::Message(_) => write(Value::Bytes(&merge(values, lost)), lost),
            _ => values.last().into_iter().for_each(|value| write(value, lost)),
        }
    }
    out.append(&mut unknown);
    out
}

/// Joins the well-formed start of each message, so that a cut-off field of one cannot swallow the next.
fn merge<'a>(messages: impl Iterator<Item = Value<'a>>, lost: &mut bool) -> Vec<u8> {
    let mut merged = Vec::new();
    for message in messages {
        let Value::Bytes(message) = message else { continue };
        let mut fields = Fields::new(message);
        fields.by_ref().for_each(drop);
        *lost |= !fields.rest().is_empty();
        merged.extend_from_slice(&message[..message.len() - fields.rest().len()]);
    }
    merged
}

/// A tidy message with each NaN or infinite value as a string, for readers that turn values into plain JSON.
pub(crate) fn non_finite_as_text(schema: &Schema, message: &[u8]) -> Vec<u8> {
    let mut out = Vec::with_capacity(message.len());
    for (number, value) in Fields::new(message) {
        match (schema.field(number), value) {
            (Some((_, Type::Double)), Value::Fixed64(bits)) if !f64::from_bits(bits).is_finite() => {
                write_field(&mut out, 1, Value::Bytes(f64::from_bits(bits).to_string().as_bytes()));
            }
            (Some((_, Type::Message(inner) | Type::List(inner))), Value::Bytes(bytes)) => {
                write_field(&mut out, number, Value::Bytes(&non_finite_as_text(inner, bytes)));
            }
            _ => write_field(&mut out, number, value),
        }
    }
    out
}
