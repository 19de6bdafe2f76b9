//! Names the sort of a failure, so that failures can be grouped and shed fairly.

use backtrail_model::Text;
use backtrail_model::proto::SpanHead;

use crate::Redactor;
use crate::attribute::{self, field};

const MAX_LABEL_LEN: usize = 48;
const STATUS_CODES: [(&str, &str); 3] =
    [("http.response.status_code", "HTTP"), ("http.status_code", "HTTP"), ("rpc.grpc.status_code", "gRPC")];

/// The most specific of the exception's type, `error.type`, the protocol's status and the status message.
/// The label leaves the host, so a redacted attribute is never used.
pub fn of_failure(span: &[u8], head: &SpanHead<'_>, redactor: &Redactor) -> Text {
    let read = |message, number, key: &str| {
        let value = attribute::find(message, number, key).filter(|_| !redactor.hides(key.as_bytes()));
        value.map(attribute::text).filter(|text| !text.is_empty())
    };
    let exception = attribute::repeated(span, field::SPAN_EVENTS)
        .filter_map(|event| read(event, field::EVENT_ATTRIBUTES, "exception.type"))
        .last();
    if let Some(name) = exception.or_else(|| read(span, field::SPAN_ATTRIBUTES, "error.type")) {
        return shortened(&name, MAX_LABEL_LEN);
    }
    let code = STATUS_CODES.iter().find_map(|&(key, protocol)| {
        Some(format!("{protocol} {}", shortened(&read(span, field::SPAN_ATTRIBUTES, key)?, 3)))
    });
    code.map_or_else(|| failure_label(head.status_message), Text::from)
}

/// An error message as a label: the words before the first colon or quote, less those with digits or the look of a
/// path or address. A protocol's status, such as `HTTP 503`, stays as it is.
pub fn failure_label(message: &[u8]) -> Text {
    let message = shortened(message, 4 * MAX_LABEL_LEN);
    if let Some((protocol, code)) = message.split_once(' ')
        && code.len() <= 3
        && STATUS_CODES.iter().any(|&(_, known)| known == protocol)
    {
        return message;
    }
    let start = message.split([':', '"', '\n']).next().unwrap_or_default();
    let is_particular = |word: &str| word.contains(|c: char| c.is_numeric() || "/@=".contains(c));
    let words: Vec<&str> = start.split_whitespace().filter(|word| !is_particular(word)).collect();
    shortened(words.join(" ").as_bytes(), MAX_LABEL_LEN)
}

/// At most `max_len` bytes of valid text. Shortening it again changes nothing.
pub fn shortened(bytes: &[u8], max_len: usize) -> Text {
    let text = String::from_utf8_lossy(&bytes[..bytes.len().min(max_len + 3)]);
    text[..text.floor_char_boundary(max_len)].into()
}
