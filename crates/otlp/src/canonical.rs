//! One encoding for each message: fields in order of number, each single field once, with no default values and no
//! unknown fields.
//!
//! Exporters differ in all four, and a resent span is known by its bytes.

use std::borrow::Cow;

use backtrail_model::proto::{Fields, Value, finish_length, write_field};
use backtrail_model::schema::{Field, MAX_DEPTH, Message, Type};

use crate::failure::Failure;

/// Checks a message that lies `depth` messages down, and appends its canonical form.
pub fn message(schema: &Message, bytes: &[u8], depth: usize, out: &mut Vec<u8>) -> Result<(), Failure> {
    if depth > MAX_DEPTH {
        return Err(Failure::TooDeep);
    }
    let known = || Fields::new(bytes).filter_map(|(number, value)| Some((schema.field(number)?, value)));
    let (mut fields, mut previous, mut is_in_order) = (Fields::new(bytes), 0, true);
    for field in fields.by_ref().filter_map(|(number, _)| schema.field(number)) {
        is_in_order &= field.may_follow(previous) && !(schema.one_of && previous != 0);
        previous = field.number;
    }
    finished(&fields)?;
    if is_in_order {
        return known().try_for_each(|(field, value)| self::field(field, value, schema.one_of, depth, out));
    }
    known().try_for_each(|(field, value)| is_default(field, value).map(drop))?;
    if schema.one_of {
        // The last choice holds, and begins where the choice last changed.
        let choice = schema.field(previous).ok_or(Failure::Malformed)?;
        let others = known().enumerate().filter(|(_, (field, _))| field.number != choice.number);
        let values = known().skip(others.last().map_or(0, |(place, _)| place + 1)).map(|(_, value)| value);
        return single(choice, values, true, depth, out);
    }
    schema.fields.iter().try_for_each(|field| {
        let mut values = Fields::new(bytes).filter(|(number, _)| *number == field.number).map(|(_, value)| value);
        match field.repeated {
            true => values.try_for_each(|value| self::field(field, value, false, depth, out)),
            false => single(field, values, false, depth, out),
        }
    })
}

/// Appends a single field that came as `values`. As in protobuf, the parts of a message merge, and of any other type
/// the last value holds.
fn single<'a>(
    field: &Field,
    values: impl Iterator<Item = Value<'a>>,
    is_choice: bool,
    depth: usize,
    out: &mut Vec<u8>,
) -> Result<(), Failure> {
    let mut merged: Option<Cow<'_, [u8]>> = None;
    let mut last = None;
    for value in values {
        match (field.of, value) {
            (Type::Message(_), Value::Bytes(part)) => merge(&mut merged, part)?,
            _ => last = Some(value),
        }
    }
    merged
        .as_deref()
        .map(Value::Bytes)
        .or(last)
        .map_or(Ok(()), |value| self::field(field, value, is_choice, depth, out))
}

/// Adds a part to a message. Each part must end with a whole field, or the next one would be read as its rest.
pub fn merge<'a>(message: &mut Option<Cow<'a, [u8]>>, part: &'a [u8]) -> Result<(), Failure> {
    let mut fields = Fields::new(part);
    fields.by_ref().for_each(drop);
    match message {
        Some(message) => message.to_mut().extend_from_slice(part),
        None => *message = Some(part.into()),
    }
    finished(&fields)
}

/// Checks one field of a message that lies `depth` messages down, and appends its canonical form. A default value
/// counts where it is an element, or the choice of a `oneof`.
pub fn field(field: &Field, value: Value, is_choice: bool, depth: usize, out: &mut Vec<u8>) -> Result<(), Failure> {
    if let (Type::Message(schema), Value::Bytes(bytes)) = (field.of, value) {
        return nested(out, field.number, |out| message(schema, bytes, depth + 1, out));
    }
    if !is_default(field, value)? || is_choice || field.repeated {
        write_field(out, field.number, value);
    }
    Ok(())
}

/// Fails if the value is not of the field's type.
fn is_default(field: &Field, value: Value) -> Result<bool, Failure> {
    Ok(match (field.of, value) {
        (Type::Text | Type::Id(_) | Type::Bytes | Type::Message(_), Value::Bytes(bytes)) => bytes.is_empty(),
        (Type::Bool | Type::Uint32 | Type::Int64 | Type::Enum(_), Value::Varint(value))
        | (Type::Fixed64 | Type::Double, Value::Fixed64(value)) => value == 0,
        (Type::Fixed32, Value::Fixed32(value)) => value == 0,
        _ => return Err(Failure::Malformed),
    })
}

/// Appends a length-delimited field whose content `write` appends.
pub fn nested<E>(out: &mut Vec<u8>, number: u32, write: impl FnOnce(&mut Vec<u8>) -> Result<(), E>) -> Result<(), E> {
    write_field(out, number, Value::Bytes(&[]));
    let start = out.len();
    write(out)?;
    finish_length(out, start);
    Ok(())
}

/// Fails if `fields` stopped at a malformed field.
pub fn finished(fields: &Fields) -> Result<(), Failure> {
    if fields.rest().is_empty() { Ok(()) } else { Err(Failure::Malformed) }
}

/// The key and text of an encoded `KeyValue` whose value is a string.
pub fn text_attribute(attribute: &[u8]) -> Option<(&[u8], &[u8])> {
    let mut fields = Fields::new(attribute);
    let ((1, Value::Bytes(key)), (2, Value::Bytes(value))) = (fields.next()?, fields.next()?) else { return None };
    let (1, Value::Bytes(text)) = Fields::new(value).next()? else { return None };
    Some((key, text))
}
