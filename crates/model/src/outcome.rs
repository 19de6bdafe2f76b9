//! Whether a span failed. `docs/failure-vectors.json` holds the plug-ins that have a copy of this rule to it.
//!
//! OpenTelemetry's conventions ask an instrumentation to set the error status, and many do not. So a span's evidence
//! is weighed in this order:
//!
//! Envoy sets the error status on a client span's 4xx, and the error tag wherever there was no response. Neither counts where
//! its code or its [flags](crate::proxy) explain them.
//!
//! 1. The error status, a response code that blames the server, or a response that the server cut short, is a failure.
//! 2. The status OK is a success. It ranks below the code, since Micrometer sets it on every span with no exception.
//! 3. The tag `error=true` is a failure.
//! 4. A response code that blames the caller is a success.
//! 5. `error.type` is a failure.
//! 6. An exception event on a request that has no response code is a failure. A panic in Go leaves nothing else.

use crate::ending::{ENDED_BY_KEY, EndedBy};
use crate::grpc;
use crate::identity::REDACTED;
use crate::proto::{Fields, Value};
use crate::proxy::{self, Account};
use crate::record::EXCEPTION_EVENT;

use crate::attribute::{self, field};

pub const STATUS_OK: u64 = 1;
pub const STATUS_ERROR: u64 = 2;
pub const KIND_SERVER: u64 = 2;
pub const KIND_CLIENT: u64 = 3;
pub const KIND_PRODUCER: u64 = 4;
pub const KIND_CONSUMER: u64 = 5;
/// The bits of `Span.flags` that say "it is known whether the parent is remote" and "it is".
pub const REMOTE_PARENT: u32 = 0x300;
/// Micrometer's value for a tag that does not apply.
pub const NO_ERROR_TYPE: &[u8] = b"none";
const SPRING_CODE_KEY: &str = "status";

/// Whether the span failed. Triggers, causes, search and every API go by this.
pub fn has_failed(span: &[u8]) -> bool {
    Outcome::scan(span).has_failed()
}

/// Whether the span records an HTTP response's status.
pub fn has_http_status(span: &[u8]) -> bool {
    Outcome::scan(span).http.is_some()
}

/// Whether an attribute with this key can show that its span failed.
pub fn is_status_key(key: &[u8]) -> bool {
    Key::of(key).is_some()
}

/// Whether an attribute with this key can change if its span has failed, alone or beside another.
pub fn bears_on_outcome(key: &[u8]) -> bool {
    is_status_key(key) || key == SPRING_CODE_KEY.as_bytes()
}

/// What an attribute can say about how its span ended.
#[derive(Clone, Copy, PartialEq)]
enum Key {
    Http,
    Rpc,
    Status,
    ErrorTag,
    ErrorType,
    SpringOutcome,
    EndedBy,
    ProxyFlags,
}

impl Key {
    #[inline]
    fn of(key: &[u8]) -> Option<Self> {
        Some(match key {
            b"http.response.status_code" | b"http.status_code" => Self::Http,
            b"rpc.status_code"
            | b"rpc.response.status_code"
            | b"rpc.grpc.status_code"
            | b"rpc.connect_rpc.error_code"
            | b"grpc.status_code" => Self::Rpc,
            b"otel.status_code" => Self::Status,
            b"error" => Self::ErrorTag,
            b"error.type" => Self::ErrorType,
            b"outcome" => Self::SpringOutcome,
            _ if key == ENDED_BY_KEY.as_bytes() => Self::EndedBy,
            _ if key == proxy::FLAGS_KEY.as_bytes() => Self::ProxyFlags,
            _ => return None,
        })
    }
}

/// What a span says about how it ended.
#[derive(Default)]
pub struct Outcome {
    /// Where several attributes give a code, these are the worst.
    pub http: Option<u16>,
    pub grpc: Option<u16>,
    /// `None` unless its response was seen to end early.
    pub ended_by: Option<EndedBy>,
    pub proxy: Option<Account>,
    /// Its HTTP code is 0, which says that there was no response.
    has_no_response: bool,
    /// Redaction has hidden a code, and so the status says whether it failed.
    has_hidden_code: bool,
    /// The first digit of the HTTP code that Spring's `outcome` stands for.
    spring_class: Option<u16>,
    status: u64,
    has_error_status_tag: bool,
    has_error_tag: bool,
    has_error_type: bool,
    has_exception: bool,
    /// It serves a request or a message from another process, or begins its trace.
    is_request: bool,
}

impl Outcome {
    pub fn scan(span: &[u8]) -> Self {
        let (mut outcome, mut has_parent) = (Self::default(), false);
        for field in Fields::new(span) {
            match field {
                (field::SPAN_ATTRIBUTES, Value::Bytes(pair)) => outcome.note_attribute(pair),
                (field::SPAN_PARENT, Value::Bytes(id)) => has_parent = id.iter().any(|&byte| byte != 0),
                (field::SPAN_KIND, Value::Varint(KIND_SERVER | KIND_CONSUMER)) => outcome.is_request = true,
                (field::SPAN_FLAGS, Value::Fixed32(flags)) => {
                    outcome.is_request |= flags & REMOTE_PARENT == REMOTE_PARENT;
                }
                (field::SPAN_EVENTS, Value::Bytes(event)) => {
                    outcome.has_exception |= attribute::repeated(event, field::EVENT_NAME).eq([EXCEPTION_EVENT]);
                }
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
        outcome.is_request |= !has_parent;
        outcome.http = outcome.http.or_else(|| Some(spring_code(outcome.spring_class?, span)));
        if let (Some(account), Some(code), None) = (outcome.proxy, outcome.http, outcome.grpc) {
            outcome.proxy = Some(account.during_response(code));
        }
        outcome.ended_by = outcome.ended_by.or(outcome.proxy.and_then(|account| {
            account.ended_by.or((outcome.has_no_response && outcome.grpc.is_none()).then_some(EndedBy::Unknown))
        }));
        outcome
    }

    #[inline]
    fn note_attribute(&mut self, pair: &[u8]) {
        let Some(key) = attribute::repeated(pair, field::KEY).next().and_then(Key::of) else { return };
        let value = attribute::repeated(pair, field::VALUE).last().unwrap_or_default();
        let is = |word: &[u8]| attribute::text(value).eq_ignore_ascii_case(word);
        match key {
            // The length spares printing each code that is a number.
            Key::Http | Key::Rpc if value.len() > REDACTED.len() && is(REDACTED.as_bytes()) => {
                self.has_hidden_code = true
            }
            Key::Http => match http_code(value) {
                None => self.has_no_response |= is(b"0"),
                code => self.http = self.http.max(code),
            },
            Key::ProxyFlags => self.proxy = Account::of(&attribute::text(value)),
            Key::Rpc => {
                let codes = self.grpc.into_iter().chain(grpc_code(value));
                self.grpc = codes.max_by_key(|&code| (grpc::blames_server(code), code));
            }
            Key::Status => self.has_error_status_tag |= is(b"error"),
            Key::ErrorTag => self.has_error_tag |= is(b"true"),
            Key::ErrorType => self.has_error_type |= !is(b"") && !is(NO_ERROR_TYPE),
            Key::SpringOutcome => self.spring_class = self.spring_class.max(spring_class(value)),
            Key::EndedBy => self.ended_by = Some(EndedBy::named(&attribute::text(value))),
        }
    }

    /// Whether a proxy says that its client left before the response.
    pub fn was_left_unanswered(&self) -> bool {
        let has_left = self.proxy.is_some_and(|account| account.ended_by == Some(EndedBy::Client));
        self.http.map_or(has_left, |code| code == proxy::CLIENT_LEFT)
    }

    pub fn has_failed(&self) -> bool {
        let blames_server = self.http.is_some_and(|code| code >= 500) || self.grpc.is_some_and(grpc::blames_server);
        let was_cut = self.ended_by == Some(EndedBy::Server);
        let blames_caller = self.http.is_some_and(|code| code >= 400) || self.grpc.is_some_and(|code| code != 0);
        if self.proxy.is_some() && !self.has_hidden_code && (blames_caller || self.ended_by.is_some()) {
            return blames_server || was_cut;
        }
        if self.status == STATUS_ERROR || self.has_error_status_tag || blames_server || was_cut {
            return true;
        }
        let is_unanswered = self.is_request && self.http.is_none() && self.grpc.is_none();
        self.status != STATUS_OK
            && (self.has_error_tag || self.has_error_type && !blames_caller || self.has_exception && is_unanswered)
    }
}

/// From `503`, `"503"` or `"503 Service Unavailable"`. Some instrumentations write 0 where there was no response.
fn http_code(value: &[u8]) -> Option<u16> {
    let first_word = || str::from_utf8(&attribute::text(value)).ok()?.split(' ').next()?.parse().ok();
    let code = attribute::whole_number(value).or_else(first_word)?;
    (100..600).contains(&code).then_some(code as u16)
}

/// From a number or a name, under any key. Connect and Dubbo's Triple have gRPC's codes.
fn grpc_code(value: &[u8]) -> Option<u16> {
    match attribute::whole_number(value) {
        Some(number) => number.try_into().ok().filter(|&code| grpc::code_name(code).is_some()),
        None => grpc::code_named(&attribute::text(value)),
    }
}

fn spring_class(outcome: &[u8]) -> Option<u16> {
    let classes: [&[u8]; 5] = [b"INFORMATIONAL", b"SUCCESS", b"REDIRECTION", b"CLIENT_ERROR", b"SERVER_ERROR"];
    let outcome = attribute::text(outcome);
    (1..).zip(classes).find_map(|(class, name)| (*outcome == *name).then_some(class))
}

/// Spring's `status`, or else the first code of the class. Without `outcome`, so plain a key could mean anything.
fn spring_code(class: u16, span: &[u8]) -> u16 {
    let status = attribute::find(span, field::SPAN_ATTRIBUTES, SPRING_CODE_KEY).and_then(http_code);
    status.filter(|code| code / 100 == class).unwrap_or(class * 100)
}
