//! Whether a span failed, and a label for the sort of failure, by which failures are grouped and shed fairly.
//!
//! OpenTelemetry's conventions ask an instrumentation to set the error status for HTTP 5xx and for the gRPC codes
//! that blame the server. Many leave it unset, so a span with no status is judged by its protocol's code, and
//! by the tag `error=true`, with which Envoy and OpenTracing mark a failure.

use backtrail_model::identity::REDACTED;
use backtrail_model::proto::{Fields, SpanHead, Value};
use backtrail_model::{Text, grpc};

use crate::Redactor;
use crate::attribute::{self, field};

const MAX_LABEL_LEN: usize = 48;
const HTTP: &str = "HTTP";
const GRPC: &str = "gRPC";
const STATUS_OK: u64 = 1;
pub(crate) const STATUS_ERROR: u64 = 2;
const HTTP_KEY: &[u8] = b"http.response.status_code";
const OLD_HTTP_KEY: &[u8] = b"http.status_code";
const GRPC_KEY: &[u8] = b"rpc.grpc.status_code";
const ENVOY_GRPC_KEY: &[u8] = b"grpc.status_code";
const ERROR_KEY: &[u8] = b"error";
const RPC_KEY: &[u8] = b"rpc.response.status_code";

/// The label of a span that failed, such as `KeyError`, `HTTP 503` or `gRPC 14`, and `None` for any other span.
/// The label leaves the host, so it is made from the span as `redactor` leaves it.
pub fn failure(span: &[u8], redactor: &Redactor) -> Option<Text> {
    has_failed(span).then(|| label(&redactor.span(span)))
}

/// Whether the span has the error status, or has no status and either `error=true` or a server error as its HTTP or
/// gRPC code. Triggers, causes, search and every API go by this.
pub fn has_failed(span: &[u8]) -> bool {
    Outcome::scan(span).has_failed()
}

/// Whether the span records an HTTP response's status.
pub fn has_http_status(span: &[u8]) -> bool {
    Outcome::scan(span).http.is_some()
}

pub(crate) fn grpc_code(span: &[u8]) -> Option<u16> {
    Outcome::scan(span).grpc
}

/// Whether an attribute with this key can show that its span failed.
pub fn is_status_key(key: &[u8]) -> bool {
    matches!(key, HTTP_KEY | OLD_HTTP_KEY | GRPC_KEY | ENVOY_GRPC_KEY | RPC_KEY | ERROR_KEY)
}

/// What a span says about how it ended.
#[derive(Default)]
struct Outcome {
    status: u64,
    http: Option<u16>,
    grpc: Option<u16>,
    has_error_tag: bool,
}

impl Outcome {
    fn scan(span: &[u8]) -> Self {
        let mut outcome = Self::default();
        for field in Fields::new(span) {
            match field {
                (field::SPAN_ATTRIBUTES, Value::Bytes(pair)) => outcome.note_attribute(pair),
                (field::SPAN_STATUS, Value::Bytes(status)) => {
                    for field in Fields::new(status) {
                        if let (field::STATUS_CODE, Value::Varint(code)) = field {
                            outcome.status = code;
                        }
                    }
                }
                _ => {}
            }
        }
        outcome
    }

    #[inline]
    fn note_attribute(&mut self, pair: &[u8]) {
        let Some(key) = attribute::repeated(pair, field::KEY).next() else { return };
        let value = || attribute::repeated(pair, field::VALUE).last().unwrap_or_default();
        let number = || attribute::whole_number(value())?.try_into().ok();
        match key {
            HTTP_KEY | OLD_HTTP_KEY => self.http = number().or(self.http),
            GRPC_KEY | ENVOY_GRPC_KEY => self.grpc = number().or(self.grpc),
            // Every RPC system uses this key, and gRPC's values are the names of its codes.
            RPC_KEY => self.grpc = grpc::code_named(&attribute::text(value())).or(self.grpc),
            ERROR_KEY => self.has_error_tag = *attribute::text(value()) == *b"true",
            _ => {}
        }
    }

    fn has_failed(&self) -> bool {
        match self.status {
            STATUS_ERROR => true,
            STATUS_OK => false,
            _ => {
                self.has_error_tag
                    || self.http.is_some_and(|code| (500..600).contains(&code))
                    || self.grpc.is_some_and(grpc::blames_server)
            }
        }
    }
}

/// The most specific of the exception's type, `error.type`, the protocol's code and the status message.
fn label(span: &[u8]) -> Text {
    let is_shown = |text: &[u8]| !text.is_empty() && text != REDACTED.as_bytes();
    let read = |message, number, key: &str| {
        attribute::find(message, number, key).map(attribute::text).filter(|text| is_shown(text))
    };
    let exception = attribute::repeated(span, field::SPAN_EVENTS)
        .filter_map(|event| read(event, field::EVENT_ATTRIBUTES, "exception.type"))
        .last();
    // A gRPC call fails inside an HTTP 200, and a code that means success explains nothing.
    let Outcome { http, grpc, .. } = Outcome::scan(span);
    let codes = [(GRPC, grpc.filter(|&code| code != 0)), (HTTP, http.filter(|&code| code >= 400))];
    let code = codes.into_iter().find_map(|(protocol, code)| Some(format!("{protocol} {}", code?)));
    // Where nothing else is known, the conventions put the code itself or `_OTHER` in `error.type`.
    let adds_to_code = |name: &[u8]| !name.iter().all(u8::is_ascii_digit) && grpc::code_named(name).is_none();
    let error_type = read(span, field::SPAN_ATTRIBUTES, "error.type")
        .filter(|name| **name != *b"_OTHER" && (code.is_none() || adds_to_code(name)));
    match (exception.or(error_type), code) {
        (Some(name), _) => shortened(&name, MAX_LABEL_LEN),
        (None, Some(code)) => code.into(),
        (None, None) => {
            failure_label(Some(SpanHead::scan(span).status_message).filter(|text| is_shown(text)).unwrap_or_default())
        }
    }
}

/// An error message as a label: the words before the first colon or quote, less those with digits or the look of a
/// path or address. A protocol's status, such as `HTTP 503`, stays as it is.
pub fn failure_label(message: &[u8]) -> Text {
    let message = shortened(message, 4 * MAX_LABEL_LEN);
    if is_protocol_status(&message) {
        return message;
    }
    let start = message.split([':', '"', '\n']).next().unwrap_or_default();
    let is_particular = |word: &str| word.contains(|c: char| c.is_numeric() || "/@=".contains(c));
    let words: Vec<&str> = start.split_whitespace().filter(|word| !is_particular(word)).collect();
    shortened(words.join(" ").as_bytes(), MAX_LABEL_LEN)
}

pub(crate) fn is_protocol_status(label: &str) -> bool {
    label.split_once(' ').is_some_and(|(protocol, code)| code.len() <= 3 && [HTTP, GRPC].contains(&protocol))
}

/// At most `max_len` bytes of valid text. Shortening it again changes nothing.
pub fn shortened(bytes: &[u8], max_len: usize) -> Text {
    let bytes = &bytes[..bytes.len().min(max_len + 3)];
    // Checking alone is several times quicker than repairing.
    let text = str::from_utf8(bytes).map_or_else(|_| String::from_utf8_lossy(bytes), Into::into);
    text[..text.floor_char_boundary(max_len)].into()
}
