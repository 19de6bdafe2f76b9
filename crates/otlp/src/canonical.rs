//! One encoding for each message: fields in order of number, with no default values and no unknown fields.
//!
//! Exporters differ in all three, and the store tells resent spans by their bytes.

use backtrail_model::proto::{Fields, Value, finish_length, write_field};

use crate::failure::Failure;
use crate::schema::{Field, MAX_DEPTH, Message, Type};

/// Checks a message that lies `depth` messages down, and appends its canonical form.
pub fn message(schema: &Message, bytes: &[u8], depth: usize, out: &mut Vec<u8>) -> Result<(), Failure> {
    part(schema, bytes, false, depth, out)
}

/// Protobuf merges a message that comes twice, so the defaults of a later part override the earlier part's values.
fn part(schema: &Message, bytes: &[u8], overrides: bool, depth: usize, out: &mut Vec<u8>) -> Result<(), Failure> {
    if depth > MAX_DEPTH {
        return Err(Failure::TooDeep);
    }
    let (mut fields, mut previous, mut ordered) = (Fields::new(bytes), 0, true);
    for (number, _) in &mut fields {
        ordered &= previous <= number;
        previous = number;
    }
    finished(&fields)?;

    previous = 0;
    let mut append = |field: &Field, value| {
        // A default counts where it is an element, a choice, or overrides an earlier value.
        let keep_default = overrides || field.repeated || schema.one_of || field.number == previous;
        previous = field.number;
        self::field(field, value, keep_default, depth, out)
    };
    if ordered || schema.one_of {
        let mut known = Fields::new(bytes).filter_map(|(number, value)| Some((schema.field(number)?, value)));
        return known.try_for_each(|(field, value)| append(field, value));
    }
    schema.fields.iter().try_for_each(|field| {
        Fields::new(bytes).filter(|(number, _)| *number == field.number).try_for_each(|(_, value)| append(field, value))
    })
}

/// Checks one field of a message that lies `depth` messages down, and appends its canonical form.
pub fn field(field: &Field, value: Value, keep_default: bool, depth: usize, out: &mut Vec<u8>) -> Result<(), Failure> {
    let is_default = match (field.of, value) {
        (Type::Message(schema), Value::Bytes(bytes)) => {
            let overrides = keep_default && !field.repeated;
            return nested(out, field.number, |out| part(schema, bytes, overrides, depth + 1, out));
        }
        (Type::Text | Type::Id | Type::Bytes, Value::Bytes(bytes)) => bytes.is_empty(),
        (Type::Bool | Type::Uint32 | Type::Int64 | Type::Enum(_), Value::Varint(value))
        | (Type::Fixed64 | Type::Double, Value::Fixed64(value)) => value == 0,
        (Type::Fixed32, Value::Fixed32(value)) => value == 0,
        _ => return Err(Failure::Malformed),
    };
    if keep_default || !is_default {
        write_field(out, field.number, value);
    }
    Ok(())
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
