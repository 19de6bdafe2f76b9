//! A label for the sort of a span's failure, by which failures are grouped and shed fairly.

use std::borrow::Cow;

use backtrail_model::identity::REDACTED;
use backtrail_model::proto::SpanHead;
use backtrail_model::{Text, grpc, proxy};

use crate::Redactor;
use crate::attribute::{self, field};
use crate::outcome::{NO_ERROR_TYPE, Outcome, has_failed};

const MAX_LABEL_LEN: usize = 48;
const HTTP: &str = "HTTP";
const GRPC: &str = "gRPC";
const GRPC_UNKNOWN: u16 = 2;
/// Types that stand for any error, or only wrap another one.
const VAGUE_TYPES: [&str; 24] = [
    "*errors.errorString",
    "*errors.fundamental",
    "*errors.joinError",
    "*errors.withMessage",
    "*errors.withStack",
    "*fmt.wrapError",
    "*fmt.wrapErrors",
    "*status.Error",
    "*connect.Error",
    // Go's type for `panic("...")`.
    "string",
    ".string",
    "io.grpc.StatusException",
    "io.grpc.StatusRuntimeException",
    "jakarta.servlet.ServletException",
    "java.lang.Exception",
    "java.lang.RuntimeException",
    "java.util.concurrent.CompletionException",
    "java.util.concurrent.ExecutionException",
    "javax.servlet.ServletException",
    "Grpc.Core.RpcException",
    "System.AggregateException",
    "System.Exception",
    "grpc._channel._InactiveRpcError",
    "grpc.aio._call.AioRpcError",
];

/// The label of a span that failed, such as `KeyError`, `HTTP 503` or `gRPC 14`, and `None` for any other span.
/// The label leaves the host, so it is made from the span as `redactor` leaves it.
pub fn failure(span: &[u8], redactor: &Redactor) -> Option<Text> {
    has_failed(span).then(|| label(&redactor.span(span), redactor))
}

/// The most specific of the exception's type, `error.type`, the protocol's code and the message.
fn label(span: &[u8], redactor: &Redactor) -> Text {
    // A gRPC call fails inside an HTTP 200, and a code that means success explains nothing.
    let Outcome { http, grpc, ended_by, .. } = Outcome::scan(span);
    let codes = [(GRPC, grpc.filter(|&code| code != 0)), (HTTP, http.filter(|&code| code >= 400))];
    let code = codes.into_iter().find_map(|(protocol, code)| Some(Text::from(format!("{protocol} {}", code?))));
    // Where nothing else is known, the conventions put the code itself or `_OTHER` in `error.type`.
    let adds_to_code = |name: &[u8]| !name.iter().all(u8::is_ascii_digit) && grpc::code_named(name).is_none();
    let error_type = shown(span, field::SPAN_ATTRIBUTES, "error.type")
        .filter(|name| ![b"_OTHER", NO_ERROR_TYPE].contains(&&**name) && (code.is_none() || adds_to_code(name)));
    let types = [of_last_exception(span, "exception.type"), error_type];
    let is_vague = |name: &[u8]| VAGUE_TYPES.iter().any(|vague| vague.as_bytes() == name);
    if let Some(name) = types.iter().flatten().find(|name| !is_vague(name)) {
        return type_label(name);
    }
    let vague = types.iter().flatten().next().map(|name| type_label(name));
    // The message of an error that has no type of its own says more than a code that any error gives.
    let is_code_vague = vague.is_some() && grpc.is_none_or(|code| code == 0 || code == GRPC_UNKNOWN);
    let message = Some(message_label(span, redactor)).filter(|label| !label.is_empty());
    let flags = || {
        let flags = shown(span, field::SPAN_ATTRIBUTES, proxy::FLAGS_KEY).filter(|_| ended_by.is_some())?;
        Some(shortened(&[b"Envoy ", &*flags].concat(), MAX_LABEL_LEN))
    };
    if is_code_vague { message.or(code) } else { code.or(message) }.or(vague).or_else(flags).unwrap_or_default()
}

fn is_shown(text: &[u8]) -> bool {
    !text.is_empty() && text != REDACTED.as_bytes()
}

fn shown<'a>(message: &'a [u8], number: u32, key: &str) -> Option<Cow<'a, [u8]>> {
    attribute::find(message, number, key).map(attribute::text).filter(|text| is_shown(text))
}

fn of_last_exception<'a>(span: &'a [u8], key: &str) -> Option<Cow<'a, [u8]>> {
    attribute::repeated(span, field::SPAN_EVENTS).filter_map(|event| shown(event, field::EVENT_ATTRIBUTES, key)).last()
}

/// From the status message, or else the exception's. Redaction searches only the first for hidden values.
fn message_label(span: &[u8], redactor: &Redactor) -> Text {
    let status = Some(SpanHead::scan(span).status_message).filter(|text| is_shown(text)).map(Cow::Borrowed);
    let message = status.or_else(|| of_last_exception(span, "exception.message").filter(|_| !redactor.is_wary));
    failure_label(&message.unwrap_or_default())
}

/// A long name loses its outer packages, since its end is what tells it from others.
fn type_label(name: &[u8]) -> Text {
    let is_separator = |byte: &u8| b"./\\:".contains(byte);
    let mut rest = name;
    while rest.len() > MAX_LABEL_LEN
        && let Some(end) = rest.iter().position(is_separator)
    {
        rest = &rest[end + rest[end..].iter().take_while(|byte| is_separator(byte)).count()..];
    }
    shortened(if rest.is_empty() { name } else { rest }, MAX_LABEL_LEN)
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
