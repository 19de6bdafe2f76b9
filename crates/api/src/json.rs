//! Appending JSON to a buffer, for answers too large to build as values.

use serde::Serialize;

pub(crate) fn write(out: &mut Vec<u8>, value: &impl Serialize) {
    serde_json::to_writer(out, value).expect("keys are strings and a Vec never fills");
}

/// An object with its closing brace replaced by `,"key":[`.
pub(crate) fn open_with(object: &impl Serialize, key: &str) -> Vec<u8> {
    let mut out = Vec::new();
    write(&mut out, object);
    out.pop();
    out.extend_from_slice(format!(",\"{key}\":[").as_bytes());
    out
}

/// Writes a comma, except the first time.
#[inline]
pub(crate) fn comma(started: &mut bool, out: &mut Vec<u8>) {
    if std::mem::replace(started, true) {
        out.push(b',');
    }
}

/// Invalid UTF-8 becomes U+FFFD.
#[inline]
pub(crate) fn write_text(out: &mut Vec<u8>, text: &[u8]) {
    // Without an early exit, the compiler tests many bytes at a time.
    let is_special = |byte: u8| !(0x20..0x80).contains(&byte) | (byte == b'"') | (byte == b'\\');
    if text.iter().fold(false, |any, &byte| any | is_special(byte)) {
        return write(out, &String::from_utf8_lossy(text));
    }
    out.push(b'"');
    out.extend_from_slice(text);
    out.push(b'"');
}

#[inline]
pub(crate) fn write_hex(out: &mut Vec<u8>, bytes: &[u8]) {
    out.push(b'"');
    out.extend(bytes.iter().flat_map(|byte| [byte >> 4, byte & 15].map(|digit| b"0123456789abcdef"[digit as usize])));
    out.push(b'"');
}

#[inline]
pub(crate) fn write_integer(out: &mut Vec<u8>, number: impl itoa::Integer) {
    out.extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
}

/// An RFC 3339 time with microseconds.
pub(crate) fn time_us(unix_us: u64) -> String {
    let time = i64::try_from(unix_us).ok().and_then(|us| jiff::Timestamp::from_microsecond(us).ok());
    format!("{:.6}", time.unwrap_or(jiff::Timestamp::MAX))
}

pub(crate) fn time_ns(unix_ns: u64) -> String {
    time_us(unix_ns / 1000)
}
