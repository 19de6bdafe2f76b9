//! What a request is, and whether it failed. The triggers, the rates and the baselines all go by this.

use backtrail_model::proto::{Fields, SpanHead, Value};
use backtrail_model::record::{Header, LOOSE_VISIT, flag};
use backtrail_model::trail::{began_inside, is_marked};

use crate::attribute::{self, field};
use crate::links::messaging_operation;
use crate::outcome::{KIND_SERVER, REMOTE_PARENT, has_failed};
use crate::routine::KIND_INTERNAL;

/// The span of an HTTP or RPC request has one of these, and a plug-in copies them to its sequel.
const REQUEST_KEYS: [&str; 5] = ["http.request.method", "http.method", "url.scheme", "http.scheme", "rpc.method"];

/// Whether no caller inside the fleet waits for a span with these flags, so that its outcome is its request's.
/// The built-in triggers judge these spans, and none of them is [`Role::LateWork`].
#[inline]
pub fn decides_outcome(flags: u8) -> bool {
    flags & (flag::ENTRY | flag::TOP) == flag::ENTRY | flag::TOP
}

pub fn record_has_failed(flags: u8, span: &[u8]) -> bool {
    flags & flag::FAILED != 0 || has_failed(span)
}

/// `None` if the span does not say.
pub fn is_parent_remote(span: &[u8]) -> Option<bool> {
    Fields::new(span).find_map(|field| match field {
        (field::SPAN_FLAGS, Value::Fixed32(flags)) if flags & REMOTE_PARENT != 0 => {
            Some(flags & REMOTE_PARENT == REMOTE_PARENT)
        }
        _ => None,
    })
}

/// Whether a stock SDK's span has its parent in the same process, as a framework's has under an HTTP library's.
pub fn is_nested(header: &Header, head: &SpanHead<'_>, span: &[u8]) -> bool {
    header.visit == LOOSE_VISIT && head.parent != 0 && is_parent_remote(span) == Some(false)
}

/// Whether a span says that it takes messages from a queue, and does not process them.
pub fn only_receives(span: &[u8]) -> bool {
    messaging_operation(span).as_deref() == Some(b"receive")
}

/// What a visit, or a span with [`flag::TOP`], is to its service.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// A call, a message or a job that the service takes.
    Request { enters_fleet: bool },
    /// A plug-in's further word on a request whose span has ended, such as a failure after the response.
    Sequel { enters_fleet: bool },
    /// Work that a request has left behind.
    LateWork,
}

impl Role {
    /// `None` if only [`Self::of_span`] can tell.
    #[inline]
    pub fn of_head(header: &Header, head: &SpanHead<'_>) -> Option<Self> {
        let enters_fleet = header.flags & flag::ENTRY != 0;
        match head.kind {
            kind if u64::from(kind) == KIND_SERVER => Some(Self::Request { enters_fleet }),
            ..=KIND_INTERNAL if head.parent != 0 && header.visit != LOOSE_VISIT => {
                (head.parent == header.visit).then_some(Self::Sequel { enters_fleet })
            }
            _ => Some(Self::of_unawaited(header, head.parent)),
        }
    }

    pub fn of_span(header: &Header, head: &SpanHead<'_>, span: &[u8]) -> Self {
        Self::of_head(header, head).unwrap_or_else(|| {
            if !REQUEST_KEYS.iter().any(|key| attribute::find(span, field::SPAN_ATTRIBUTES, key).is_some()) {
                return Self::of_unawaited(header, head.parent);
            }
            // Some HTTP instrumentations make an internal span in place of a server span.
            let has_remote_parent = is_parent_remote(span) == Some(true);
            let enters_fleet = header.flags & flag::ENTRY != 0;
            if has_remote_parent { Self::Request { enters_fleet } } else { Self::Sequel { enters_fleet } }
        })
    }

    /// For a visit whose own span has not come.
    pub fn of_begin(header: &Header, parent: u64, trail: &[u8]) -> Self {
        if trail.is_empty() { Self::of_unawaited(header, parent) } else { Self::Request { enters_fleet: false } }
    }

    /// A message that was sent inside the fleet belongs to a request that has entered elsewhere.
    #[inline]
    fn of_unawaited(header: &Header, parent: u64) -> Self {
        let is_from_inside = parent != 0 && (is_marked(parent) || began_inside(header.trace));
        if header.flags & flag::ENTRY == 0 { Self::LateWork } else { Self::Request { enters_fleet: !is_from_inside } }
    }

    /// `None` for late work.
    #[inline]
    pub fn enters_fleet(self) -> Option<bool> {
        match self {
            Self::Request { enters_fleet } | Self::Sequel { enters_fleet } => Some(enters_fleet),
            Self::LateWork => None,
        }
    }
}
