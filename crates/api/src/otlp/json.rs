//! OTLP/JSON.

use std::sync::Arc;

use backtrail_model::proto::{Fields, Value};
use backtrail_model::schema::{Message, Type};
use backtrail_model::{Source, TraceId};
use base64::prelude::{BASE64_STANDARD, Engine};

use super::{RESOURCE, SCOPE, SPAN, tidy};
use crate::json::{comma, write, write_hex, write_integer, write_text};
use crate::spans::Render;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Dialect {
    /// IDs in hex and enums as numbers.
    Otlp,
    /// Protobuf's own mapping: IDs in base64 and enums by name.
    Standard,
}

/// Writes the items of an array of `ResourceSpans`.
pub(crate) struct Json {
    trace: TraceId,
    dialect: Dialect,
    started: bool,
}

impl Json {
    pub fn new(trace: TraceId, dialect: Dialect) -> Self {
        Self { trace, dialect, started: false }
    }

    fn write_message(&self, schema: &Message, message: &[u8], out: &mut Vec<u8>) {
        out.push(b'{');
        self.write_fields(schema, message, false, out);
        out.push(b'}');
    }

    /// The message must be tidy.
    fn write_fields(&self, schema: &Message, message: &[u8], mut started: bool, out: &mut Vec<u8>) {
        let mut open_list = None;
        for (number, value) in Fields::new(message) {
            let Some(field) = schema.field(number) else { continue };
            if open_list == Some(number) {
                out.push(b',');
            } else {
                if open_list.is_some() {
                    out.push(b']');
                }
                comma(&mut started, out);
                out.push(b'"');
                out.extend_from_slice(field.json_name.as_bytes());
                out.extend_from_slice(b"\":");
                open_list = field.repeated.then_some(number);
                if open_list.is_some() {
                    out.push(b'[');
                }
            }
            self.write_value(field.of, value, out);
        }
        if open_list.is_some() {
            out.push(b']');
        }
    }

    #[inline]
    fn write_value(&self, kind: Type, value: Value<'_>, out: &mut Vec<u8>) {
        match (kind, value) {
            (Type::Message(inner), Value::Bytes(bytes)) => self.write_message(inner, bytes, out),
            (Type::Text, Value::Bytes(text)) => write_text(out, text),
            (Type::Id(_), Value::Bytes(id)) if self.dialect == Dialect::Otlp => write_hex(out, id),
            (_, Value::Bytes(bytes)) => write_text(out, BASE64_STANDARD.encode(bytes).as_bytes()),
            (Type::Bool, Value::Varint(flag)) => write(out, &(flag != 0)),
            (Type::Int64, Value::Varint(number)) => write_quoted(out, number as i64),
            (Type::Enum(names), Value::Varint(number)) => match names.get(number as usize) {
                Some(name) if self.dialect == Dialect::Standard => write_text(out, name.as_bytes()),
                _ => write_integer(out, number as i32),
            },
            (_, Value::Varint(number)) => write_integer(out, number as u32),
            (Type::Double, Value::Fixed64(bits)) => write_double(out, f64::from_bits(bits)),
            (_, Value::Fixed64(number)) => write_quoted(out, number),
            (_, Value::Fixed32(number)) => write_integer(out, number),
        }
    }
}

impl Render for Json {
    fn spans(&mut self, source: &Arc<Source>, spans: &[&[u8]], out: &mut Vec<u8>) {
        comma(&mut self.started, out);
        out.extend_from_slice(b"{\"resource\":");
        self.write_message(&RESOURCE, &tidy(&RESOURCE, &source.resource), out);
        write_schema_url(&source.resource_schema_url, out);
        out.extend_from_slice(b",\"scopeSpans\":[{\"scope\":");
        self.write_message(&SCOPE, &tidy(&SCOPE, &source.scope), out);
        write_schema_url(&source.scope_schema_url, out);
        out.extend_from_slice(b",\"spans\":[");
        let mut started = false;
        for span in spans {
            comma(&mut started, out);
            out.extend_from_slice(b"{\"traceId\":");
            self.write_value(Type::Id(16), Value::Bytes(&self.trace.0), out);
            self.write_fields(&SPAN, &tidy(&SPAN, span), true, out);
            out.push(b'}');
        }
        out.extend_from_slice(b"]}]}");
    }
}

fn write_schema_url(url: &str, out: &mut Vec<u8>) {
    if !url.is_empty() {
        out.extend_from_slice(b",\"schemaUrl\":");
        write_text(out, url.as_bytes());
    }
}

fn write_quoted(out: &mut Vec<u8>, number: impl itoa::Integer) {
    out.push(b'"');
    write_integer(out, number);
    out.push(b'"');
}

fn write_double(out: &mut Vec<u8>, number: f64) {
    match number {
        f64::INFINITY => write_text(out, b"Infinity"),
        f64::NEG_INFINITY => write_text(out, b"-Infinity"),
        _ if number.is_nan() => write_text(out, b"NaN"),
        _ => write(out, &number),
    }
}
