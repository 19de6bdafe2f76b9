//! Making a client's bytes fit for any reader.
//!
//! A *tidy* message is well formed, has valid UTF-8 and IDs, nests no deeper than common parsers allow, has each
//! single field once, and has the items of each list side by side. One untidy span would otherwise make a reader
//! refuse the whole trace.

use std::borrow::Cow;

use backtrail_model::proto::{Fields, Value, write_field};
use backtrail_model::schema::{Field, Message, SPAN, Type};
use backtrail_pack::term::MAX_VALUE_DEPTH;

use super::protobuf::write_attribute;

/// A span, resource or scope, made tidy. If any of it cannot be kept, its original bytes become an attribute.
#[inline]
pub(crate) fn tidy<'a>(schema: &Message, message: &'a [u8]) -> Cow<'a, [u8]> {
    if is_tidy(schema, message, 0) {
        return Cow::Borrowed(message);
    }
    let mut lost = false;
    let mut repaired = repair(schema, message, 0, &mut lost);
    if lost && let Some(attributes) = schema.fields.iter().find(|field| field.json_name == "attributes") {
        write_attribute(&mut repaired, attributes.number, "backtrail.malformed", (7, Value::Bytes(message)));
        repaired = repair(schema, &repaired, 0, &mut lost);
    }
    Cow::Owned(repaired)
}

/// Whether the value is of the field's type, without looking inside it.
#[inline]
fn fits(field: &Field, value: Value<'_>, depth: u32) -> bool {
    match (field.of, value) {
        // A span's trace ID is added on the way out. One inside the span would move it to another trace.
        (Type::Id(_), _) if std::ptr::eq(field, &SPAN.fields[0]) => false,
        (Type::Id(len), Value::Bytes(id)) => id.len() == len || id.is_empty(),
        (Type::Message(inner), Value::Bytes(_)) => !inner.one_of || depth < MAX_VALUE_DEPTH,
        (Type::Text | Type::Bytes, Value::Bytes(_))
        | (Type::Bool | Type::Int64 | Type::Uint32 | Type::Enum(_), Value::Varint(_))
        | (Type::Fixed64 | Type::Double, Value::Fixed64(_))
        | (Type::Fixed32, Value::Fixed32(_)) => true,
        _ => false,
    }
}

fn is_tidy(schema: &Message, message: &[u8], depth: u32) -> bool {
    let depth = depth + u32::from(schema.one_of);
    let (mut fields, mut seen, mut last) = (Fields::new(message), 0u32, 0);
    for (number, value) in &mut fields {
        let Some(field) = schema.field(number) else { continue };
        let is_repeat = if schema.one_of { seen != 0 } else { seen & 1 << number != 0 };
        if !fits(field, value, depth) || (is_repeat && !(field.repeated && number == last)) {
            return false;
        }
        (seen, last) = (seen | 1 << number, number);
        let is_sound = match (field.of, value) {
            (Type::Text, Value::Bytes(text)) => text.is_ascii() || str::from_utf8(text).is_ok(),
            (Type::Message(inner), Value::Bytes(bytes)) => is_tidy(inner, bytes, depth),
            _ => true,
        };
        if !is_sound {
            return false;
        }
    }
    fields.rest().is_empty()
}

/// Rewrites the message field by field, by protobuf's rules: the last of a single value wins, and messages merge.
fn repair(schema: &Message, message: &[u8], depth: u32, lost: &mut bool) -> Vec<u8> {
    let depth = depth + u32::from(schema.one_of);
    let (mut fields, mut present, mut unknown) = (Fields::new(message), 0u32, Vec::new());
    for (number, value) in &mut fields {
        match schema.field(number) {
            None => write_field(&mut unknown, number, value),
            Some(field) if !fits(field, value, depth) => *lost = true,
            Some(_) if schema.one_of => present = 1 << number,
            Some(_) => present |= 1 << number,
        }
    }
    *lost |= !fields.rest().is_empty();

    let mut out = Vec::with_capacity(message.len());
    for field @ &Field { number, .. } in schema.fields.iter().filter(|field| present & 1 << field.number != 0) {
        let values = Fields::new(message).filter(|&(found, value)| found == number && fits(field, value, depth));
        let values = values.map(|(_, value)| value);
        let mut write = |value: Value<'_>, lost: &mut bool| match (field.of, value) {
            (Type::Text, Value::Bytes(text)) => {
                write_field(&mut out, number, Value::Bytes(String::from_utf8_lossy(text).as_bytes()));
            }
            (Type::Message(inner), Value::Bytes(bytes)) => {
                write_field(&mut out, number, Value::Bytes(&repair(inner, bytes, depth, lost)));
            }
            _ => write_field(&mut out, number, value),
        };
        match field.of {
            _ if field.repeated => values.for_each(|value| write(value, lost)),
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
pub(crate) fn non_finite_as_text(schema: &Message, message: &[u8]) -> Vec<u8> {
    let mut out = Vec::with_capacity(message.len());
    for (number, value) in Fields::new(message) {
        match (schema.field(number).map(|field| field.of), value) {
            (Some(Type::Double), Value::Fixed64(bits)) if !f64::from_bits(bits).is_finite() => {
                write_field(&mut out, 1, Value::Bytes(f64::from_bits(bits).to_string().as_bytes()));
            }
            (Some(Type::Message(inner)), Value::Bytes(bytes)) => {
                write_field(&mut out, number, Value::Bytes(&non_finite_as_text(inner, bytes)));
            }
            _ => write_field(&mut out, number, value),
        }
    }
    out
}
