//! OTLP/JSON to protobuf, in one pass and without a tree.
//!
//! It takes all that exporters are known to send: 64-bit numbers as strings or numbers, hex in either case, enums
//! by full or short name, nulls, unknown fields, snake_case keys, and text that is not UTF-8.

use std::collections::BTreeMap;
use std::fmt;

use backtrail_model::proto::{Fields, Value, write_field};
use backtrail_model::schema::{Field, MAX_DEPTH, Message, OLD_SCOPE_SPANS, REQUEST, SPAN, Type};
use base64::Engine;
use base64::engine::{DecodePaddingMode, GeneralPurpose, GeneralPurposeConfig};
use serde::Deserialize;
use serde::de::{DeserializeSeed, Deserializer, Error, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde_json::value::RawValue;

use crate::canonical::nested;
use crate::export::repeated;
use crate::failure::Failure;

const BASE64: GeneralPurpose = GeneralPurpose::new(
    &base64::alphabet::STANDARD,
    GeneralPurposeConfig::new().with_decode_padding_mode(DecodePaddingMode::Indifferent),
);

/// Stands for an ID that is not hex. Its length is wrong, so its span alone is rejected.
const BAD_ID: &[u8] = &[0xff];

/// The ID that is given to a span with a value of the wrong type, which has the same effect.
pub const BAD_SPAN: &[u8] = &[0xfe];

/// Returns an `ExportTraceServiceRequest` whose fields are in the order of the JSON.
pub fn to_protobuf(json: &[u8]) -> Result<Vec<u8>, Failure> {
    // A parse cannot go on after a bad value, so a request that has one is read again, span by span.
    let request = message_to_protobuf(&REQUEST, json).or_else(|_| {
        let (text, mut out) = (String::from_utf8_lossy(json), Vec::new());
        read(text.as_bytes(), Object { schema: &REQUEST, depth: 0, isolates_spans: true, out: &mut out }).map(|()| out)
    })?;
    // OTLP has unknown fields ignored, but a sender whose every span lies under one must hear of it.
    if !has_spans(&request) && names_a_span(json) {
        return Err(Failure::BadJson("its spans must be in resourceSpans[].scopeSpans[].spans[]".into()));
    }
    Ok(request)
}

fn has_spans(request: &[u8]) -> bool {
    let children = |bytes, number| repeated(Fields::new(bytes), number);
    let mut scopes = children(request, 1).flat_map(|it| children(it, 2).chain(children(it, OLD_SCOPE_SPANS)));
    scopes.any(|scope| children(scope, 2).next().is_some())
}

fn names_a_span(json: &[u8]) -> bool {
    let has = |key: &[u8]| json.windows(key.len()).any(|text| text.eq_ignore_ascii_case(key));
    has(b"\"spanId\"") || has(b"\"span_id\"")
}

/// The same for any one message, which fails as a whole.
pub fn message_to_protobuf(schema: &'static Message, json: &[u8]) -> Result<Vec<u8>, Failure> {
    let mut out = Vec::with_capacity(json.len() / 2);
    if !json.trim_ascii().is_empty() {
        read(json, Object { schema, depth: 0, isolates_spans: false, out: &mut out })?;
    }
    Ok(out)
}

fn reader(json: &[u8]) -> serde_json::Deserializer<serde_json::de::SliceRead<'_>> {
    let mut reader = serde_json::Deserializer::from_slice(json);
    // `Object` has the limit that protobuf has, and serde_json skips unknown fields without recursion.
    reader.disable_recursion_limit();
    reader
}

fn read(json: &[u8], object: Object<'_>) -> Result<(), Failure> {
    let mut reader = reader(json);
    let read = reader.deserialize_map(object);
    read.and_then(|()| reader.end()).map_err(|error| Failure::BadJson(format!("{:.300}", error.to_string())))
}

/// Appends a span's fields. If one is bad, it appends the others and [`BAD_SPAN`]. Only too deep a nest is an error.
fn append_isolated_span(json: &str, depth: usize, out: &mut Vec<u8>) -> Result<(), Failure> {
    let start = out.len();
    match read(json.as_bytes(), Object { schema: &SPAN, depth, isolates_spans: false, out }) {
        Ok(()) => return Ok(()),
        Err(Failure::BadJson(why)) if why.starts_with(&Failure::TooDeep.to_string()) => return Err(Failure::TooDeep),
        Err(_) => out.truncate(start),
    }
    for (key, value) in serde_json::from_str::<BTreeMap<String, &RawValue>>(json).unwrap_or_default() {
        let Some(field) = field_named(&SPAN, key.as_bytes()) else { continue };
        // One bad attribute must not take along the status code by which the span failed.
        let values = if field.repeated { serde_json::from_str(value.get()).unwrap_or_default() } else { vec![value] };
        for value in values {
            let start = out.len();
            let member = Member { field, list: false, depth, isolates_spans: false, out };
            if member.deserialize(&mut reader(value.get().as_bytes())).is_err() {
                out.truncate(start);
            }
        }
    }
    write_field(out, 2, Value::Bytes(BAD_SPAN));
    Ok(())
}

fn field_named(schema: &'static Message, key: &[u8]) -> Option<&'static Field> {
    let is_snake_case_of = |name: &str| {
        key.iter().copied().filter(|&byte| byte != b'_').eq(name.bytes().map(|byte| byte.to_ascii_lowercase()))
    };
    let exact = schema.fields.iter().find(|field| field.json_name.as_bytes() == key);
    exact.or_else(|| schema.fields.iter().find(|field| is_snake_case_of(field.json_name)))
}

struct Object<'o> {
    schema: &'static Message,
    depth: usize,
    /// A bad value inside a span costs only that span.
    isolates_spans: bool,
    out: &'o mut Vec<u8>,
}

impl<'de> Visitor<'de> for Object<'_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<(), A::Error> {
        let Self { schema, depth, isolates_spans, out } = self;
        if depth > MAX_DEPTH {
            return Err(A::Error::custom(Failure::TooDeep));
        }
        while let Some(field) = map.next_key_seed(Key(schema))? {
            match field {
                Some(field) => {
                    map.next_value_seed(Member { field, list: field.repeated, depth, isolates_spans, out })?
                }
                None => _ = map.next_value::<IgnoredAny>()?,
            }
        }
        Ok(())
    }
}

struct Key(&'static Message);

impl<'de> DeserializeSeed<'de> for Key {
    type Value = Option<&'static Field>;

    fn deserialize<D: Deserializer<'de>>(self, reader: D) -> Result<Self::Value, D::Error> {
        reader.deserialize_bytes(self)
    }
}

impl Visitor<'_> for Key {
    type Value = Option<&'static Field>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a field's name")
    }

    fn visit_bytes<E>(self, key: &[u8]) -> Result<Self::Value, E> {
        Ok(field_named(self.0, key))
    }
}

/// The value of one field: the whole list, or else one element or single value.
struct Member<'o> {
    field: &'static Field,
    list: bool,
    depth: usize,
    isolates_spans: bool,
    out: &'o mut Vec<u8>,
}

impl Member<'_> {
    fn write<E: Error>(self, value: Option<Value>) -> Result<(), E> {
        let value = value.ok_or_else(|| E::custom(format_args!("bad value for {}", self.field.json_name)))?;
        write_field(self.out, self.field.number, value);
        Ok(())
    }

    fn too_large_for_int<E>(self, number: f64) -> Result<(), E> {
        const DOUBLE_VALUE: u32 = 4;
        write_field(self.out, DOUBLE_VALUE, Value::Fixed64(number.to_bits()));
        Ok(())
    }

    fn integer<E: Error>(self, number: i128) -> Result<(), E> {
        let value = match self.field.of {
            // JavaScript sends every whole number as an `intValue`, however large. One must not cost a whole batch.
            Type::Int64 if i64::try_from(number).is_err() => return self.too_large_for_int(number as f64),
            Type::Uint32 => u32::try_from(number).ok().map(|number| Value::Varint(number.into())),
            Type::Int64 | Type::Enum(_) => i64::try_from(number).ok().map(|number| Value::Varint(number as u64)),
            Type::Fixed32 => u32::try_from(number).ok().map(Value::Fixed32),
            Type::Fixed64 => u64::try_from(number).ok().map(Value::Fixed64),
            Type::Double => Some(Value::Fixed64((number as f64).to_bits())),
            _ => None,
        };
        self.write(value)
    }
}

impl<'de> DeserializeSeed<'de> for Member<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, reader: D) -> Result<(), D::Error> {
        reader.deserialize_option(self)
    }
}

impl<'de> Visitor<'de> for Member<'_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "a value for {}", self.field.json_name)
    }

    fn visit_none<E: Error>(self) -> Result<(), E> {
        match self.field.of {
            // A null in a list of values keeps its place, as an empty value.
            Type::Message(schema) if schema.one_of && self.field.repeated && !self.list => {
                self.write(Some(Value::Bytes(&[])))
            }
            _ => Ok(()),
        }
    }

    fn visit_some<D: Deserializer<'de>>(self, reader: D) -> Result<(), D::Error> {
        match self.field.of {
            _ if self.list => reader.deserialize_seq(self),
            Type::Message(schema) if self.isolates_spans && std::ptr::eq(schema, &SPAN) => {
                let json = <&RawValue>::deserialize(reader)?.get();
                nested(self.out, self.field.number, |out| append_isolated_span(json, self.depth + 1, out))
                    .map_err(D::Error::custom)
            }
            Type::Message(schema) => nested(self.out, self.field.number, |out| {
                reader.deserialize_map(Object {
                    schema,
                    depth: self.depth + 1,
                    isolates_spans: self.isolates_spans,
                    out,
                })
            }),
            // Outside a span, a number for a scope's version would cost every span. As text it loses nothing.
            Type::Text if self.isolates_spans => match <&RawValue>::deserialize(reader)?.get() {
                text if text.starts_with('"') => {
                    self::reader(text.as_bytes()).deserialize_bytes(self).map_err(D::Error::custom)
                }
                other => self.visit_bytes(other.as_bytes()),
            },
            // Asked for bytes, serde_json does not insist on UTF-8.
            Type::Text | Type::Id(_) | Type::Bytes => reader.deserialize_bytes(self),
            _ => reader.deserialize_any(self),
        }
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<(), A::Error> {
        if !self.list {
            return self.write(None);
        }
        let Self { field, depth, isolates_spans, out, .. } = self;
        while elements.next_element_seed(Member { field, list: false, depth, isolates_spans, out })?.is_some() {}
        Ok(())
    }

    fn visit_bytes<E: Error>(self, text: &[u8]) -> Result<(), E> {
        match self.field.of {
            Type::Id(_) => {
                let mut id = [0; 16];
                let id = &mut id[..(text.len() / 2).min(16)];
                let is_hex = hex::decode_to_slice(text, id).is_ok();
                self.write(Some(Value::Bytes(if is_hex { id } else { BAD_ID })))
            }
            Type::Bytes => {
                let standard = text.iter().map(|&byte| match byte {
                    b'-' => b'+',
                    b'_' => b'/',
                    _ => byte,
                });
                self.write(BASE64.decode(standard.collect::<Vec<_>>()).ok().as_deref().map(Value::Bytes))
            }
            _ => {
                write_field(self.out, self.field.number, Value::Bytes(text));
                let start = self.out.len() - text.len();
                replace_half_surrogates(&mut self.out[start..]);
                Ok(())
            }
        }
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<(), E> {
        match (self.field.of, text.parse::<i128>()) {
            (Type::Enum(names), Err(_)) => {
                // `ERROR` stands for `STATUS_CODE_ERROR`. A guess at any other name could hide a failure.
                let is_named = |name: &&str| {
                    name.rsplit('_').take(1).chain([*name]).any(|spelling| spelling.eq_ignore_ascii_case(text))
                };
                let number = names.iter().position(is_named).or(text.is_empty().then_some(0));
                self.write(number.map(|number| Value::Varint(number as u64)))
            }
            (Type::Double, _) | (_, Err(_)) => match text.parse() {
                Ok(number) => self.visit_f64(number),
                Err(_) => self.write(None),
            },
            (_, Ok(number)) => self.integer(number),
        }
    }

    fn visit_bool<E: Error>(self, value: bool) -> Result<(), E> {
        let is_bool = matches!(self.field.of, Type::Bool);
        self.write(is_bool.then_some(Value::Varint(value.into())))
    }

    fn visit_u64<E: Error>(self, number: u64) -> Result<(), E> {
        self.integer(number.into())
    }

    fn visit_i64<E: Error>(self, number: i64) -> Result<(), E> {
        self.integer(number.into())
    }

    fn visit_f64<E: Error>(self, number: f64) -> Result<(), E> {
        match self.field.of {
            Type::Double => self.write(Some(Value::Fixed64(number.to_bits()))),
            Type::Int64 if number.abs() > i64::MAX as f64 => self.too_large_for_int(number),
            _ if number.fract() == 0.0 => self.integer(number as i128),
            _ => self.write(None),
        }
    }
}

/// serde_json gives half a surrogate pair as three bytes. U+FFFD has three as well.
fn replace_half_surrogates(text: &mut [u8]) {
    if text.is_ascii() {
        return;
    }
    for start in 0..text.len().saturating_sub(2) {
        if let [0xed, 0xa0..=0xbf, 0x80..=0xbf] = text[start..start + 3] {
            text[start..start + 3].copy_from_slice("\u{fffd}".as_bytes());
        }
    }
}
