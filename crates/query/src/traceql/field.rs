//! Fields: what a query can ask of a span, and their names.

use std::fmt;

use backtrail_pack::fact::{Intrinsic, Scope, Subject, Value};

/// Each by the name that results give it, and then by any other.
const INTRINSICS: [(Intrinsic, &[&str]); 18] = [
    (Intrinsic::Name, &["name", "span:name"]),
    (Intrinsic::Kind, &["kind", "span:kind"]),
    (Intrinsic::Status, &["status", "span:status"]),
    (Intrinsic::StatusMessage, &["statusMessage", "span:statusMessage"]),
    (Intrinsic::Duration, &["duration", "span:duration"]),
    (Intrinsic::Id, &["span:id"]),
    (Intrinsic::Parent, &["span:parentID"]),
    (Intrinsic::ChildCount, &["span:childCount"]),
    (Intrinsic::EventName, &["event:name"]),
    (Intrinsic::EventTime, &["event:timeSinceStart"]),
    (Intrinsic::LinkSpan, &["link:spanID"]),
    (Intrinsic::LinkTrace, &["link:traceID"]),
    (Intrinsic::ScopeName, &["instrumentation:name"]),
    (Intrinsic::ScopeVersion, &["instrumentation:version"]),
    (Intrinsic::TraceId, &["trace:id"]),
    (Intrinsic::TraceDuration, &["traceDuration", "trace:duration"]),
    (Intrinsic::RootName, &["rootName", "trace:rootName"]),
    (Intrinsic::RootService, &["rootServiceName", "trace:rootService"]),
];

/// Backtrail's own intrinsics are written as attributes of a span, since Grafana's editor knows no others.
const OWN: [(Intrinsic, &str); 3] = [
    (Intrinsic::Class, "backtrail.class"),
    (Intrinsic::Verdict, "backtrail.verdict"),
    (Intrinsic::Failed, "backtrail.failed"),
];

const SCOPES: [&str; 5] = ["span", "resource", "event", "link", "instrumentation"];

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Field {
    /// With no scope, it is the key in any of them.
    Attribute(Option<Scope>, String),
    Intrinsic(Intrinsic),
}

impl Field {
    pub const SCOPES: [Scope; 5] = [Scope::Span, Scope::Resource, Scope::Event, Scope::Link, Scope::Instrumentation];

    pub fn scope_name(scope: Scope) -> &'static str {
        SCOPES[scope as usize]
    }

    pub fn intrinsic_names() -> impl Iterator<Item = &'static str> {
        INTRINSICS.iter().flat_map(|(_, names)| names.iter().copied())
    }

    /// The keys under which spans have Backtrail's own intrinsics.
    pub fn own_keys() -> impl Iterator<Item = &'static str> {
        OWN.iter().map(|&(_, key)| key)
    }

    /// From a name that has no quotes left in it.
    pub(super) fn named(name: &str) -> Option<Self> {
        if let Some((intrinsic, _)) = INTRINSICS.iter().find(|(_, names)| names.contains(&name)) {
            return Some(Self::Intrinsic(*intrinsic));
        }
        let (scope, key) = name.split_once('.').filter(|(_, key)| !key.is_empty())?;
        let scope = match scope {
            "" => None,
            _ => Some(Self::SCOPES[SCOPES.iter().position(|&known| known == scope)?]),
        };
        let own = OWN.iter().find(|&&(_, own)| own == key && scope.is_none_or(|scope| scope == Scope::Span));
        Some(own.map_or_else(|| Self::Attribute(scope, key.into()), |&(intrinsic, _)| Self::Intrinsic(intrinsic)))
    }

    /// From a name as a query writes it. A key that would need quotes there may lack them.
    pub fn parse(name: &str) -> Option<Self> {
        super::lexer::whole_word(name).and_then(|name| Self::named(&name)).or_else(|| Self::named(name))
    }

    /// A key as a query writes it after its scope.
    pub fn spell_key(key: &str) -> String {
        match key.chars().all(super::lexer::is_in_key) {
            true => key.into(),
            false => format!("\"{}\"", key.replace('\\', "\\\\").replace('"', "\\\"")),
        }
    }

    #[inline]
    pub fn is(&self, subject: Subject<'_>) -> bool {
        match (self, subject) {
            (Self::Attribute(wanted, key), Subject::Attribute(scope, found)) => {
                key.as_bytes() == found && wanted.is_none_or(|wanted| wanted == scope)
            }
            (Self::Intrinsic(wanted), Subject::Intrinsic(found)) => *wanted == found,
            _ => false,
        }
    }

    /// Whether it is the subject, or a member of it if that is a map.
    pub(super) fn may_be_within(&self, subject: Subject<'_>) -> bool {
        match (self, subject) {
            (Self::Attribute(wanted, key), Subject::Attribute(scope, found)) => {
                crate::terms::may_be_within(key, found) && wanted.is_none_or(|wanted| wanted == scope)
            }
            _ => self.is(subject),
        }
    }

    /// The words for its values, by their numbers in OTLP. Most fields have none.
    pub fn keywords(&self) -> &'static [&'static str] {
        match self {
            Self::Intrinsic(Intrinsic::Status) => &["unset", "ok", "error"],
            Self::Intrinsic(Intrinsic::Kind) => {
                &["unspecified", "internal", "server", "client", "producer", "consumer"]
            }
            _ => &[],
        }
    }

    /// The value of a span whose OTLP leaves the field out.
    pub(super) fn default(&self) -> Option<Value<'static>> {
        use Intrinsic::{Kind, Name, ScopeName, ScopeVersion, Status, StatusMessage};
        match self {
            Self::Intrinsic(Kind | Status) => Some(Value::Integer(0)),
            Self::Intrinsic(Name | StatusMessage | ScopeName | ScopeVersion) => Some(Value::Text(b"")),
            _ => None,
        }
    }
}

impl fmt::Display for Field {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Attribute(scope, key) => write!(f, "{}.{}", scope.map_or("", Self::scope_name), Self::spell_key(key)),
            Self::Intrinsic(intrinsic) => match INTRINSICS.iter().find(|(known, _)| known == intrinsic) {
                Some((_, names)) => f.write_str(names[0]),
                None => OWN.iter().filter(|(own, _)| own == intrinsic).try_for_each(|(_, key)| write!(f, "span.{key}")),
            },
        }
    }
}
