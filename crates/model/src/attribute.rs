//! Reading OTLP attributes in place.

use std::borrow::Cow;

pub use crate::proto::repeated;
use crate::proto::{Fields, Value};

/// Field numbers in OTLP messages.
pub mod field {
    pub const SPAN_PARENT: u32 = 4;
    pub const SPAN_NAME: u32 = 5;
    pub const SPAN_KIND: u32 = 6;
    pub const SPAN_ATTRIBUTES: u32 = 9;
    pub const SPAN_EVENTS: u32 = 11;
    pub const SPAN_LINKS: u32 = 13;
    pub const SPAN_STATUS: u32 = 15;
    pub const SPAN_FLAGS: u32 = 16;
    pub const STATUS_MESSAGE: u32 = 2;
    pub const STATUS_CODE: u32 = 3;
    pub const EVENT_NAME: u32 = 2;
    pub const EVENT_ATTRIBUTES: u32 = 3;
    pub const LINK_ATTRIBUTES: u32 = 4;
    pub const RESOURCE_ATTRIBUTES: u32 = 1;
    pub const SCOPE_ATTRIBUTES: u32 = 3;
    pub const KEY: u32 = 1;
    pub const VALUE: u32 = 2;
    pub const STRING: u32 = 1;
    pub const BOOL: u32 = 2;
    pub const INTEGER: u32 = 3;
    pub const DOUBLE: u32 = 4;
    pub const ARRAY: u32 = 5;
    pub const MAP: u32 = 6;
    pub const BYTES: u32 = 7;
    /// The elements of an array or map.
    pub const ITEMS: u32 = 1;
}

/// The encoded `AnyValue` of the attribute `key`, among those in field `number`.
pub fn find<'a>(message: &'a [u8], number: u32, key: &str) -> Option<&'a [u8]> {
    let pair = repeated(message, number).find(|pair| repeated(pair, field::KEY).last() == Some(key.as_bytes()))?;
    Some(repeated(pair, field::VALUE).last().unwrap_or_default())
}

/// A value as text, so that `503` and `"503"` are alike. What is not a scalar reads as empty.
pub fn text(value: &[u8]) -> Cow<'_, [u8]> {
    let printed = match Fields::new(value).last() {
        Some((field::STRING, Value::Bytes(text))) => return text.into(),
        Some((field::BOOL, Value::Varint(value))) => (value != 0).to_string(),
        Some((field::INTEGER, Value::Varint(value))) => (value as i64).to_string(),
        Some((field::DOUBLE, Value::Fixed64(bits))) => f64::from_bits(bits).to_string(),
        _ => String::new(),
    };
    printed.into_bytes().into()
}

/// A value that is a whole number, or the text of one.
pub fn whole_number(value: &[u8]) -> Option<u64> {
    match Fields::new(value).last()? {
        (field::INTEGER, Value::Varint(number)) => Some(number),
        _ => str::from_utf8(&text(value)).ok()?.parse().ok(),
    }
}

/// The value itself and, if it is an array, its elements.
pub fn with_elements(value: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::once(value).chain(repeated(value, field::ARRAY).flat_map(|array| repeated(array, field::ITEMS)))
}
