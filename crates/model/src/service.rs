//! Services' names. OpenTelemetry makes a `service.name` unique only within its `service.namespace`.

use compact_str::format_compact;

use crate::Text;

pub const NAME_KEY: &str = "service.name";
pub const NAMESPACE_KEY: &str = "service.namespace";
/// Bounds what a name with many slashes adds to an index.
const MOST_NAMES: usize = 4;

/// `namespace/name`, or the name alone for an empty namespace.
pub fn full_name(namespace: &str, name: &str) -> Text {
    if namespace.is_empty() { name.into() } else { format_compact!("{namespace}/{name}") }
}

/// The names to which a service answers in rules, searches and calls: its full name, and then what follows each of its
/// last slashes, shortest first.
#[inline]
pub fn names(full_name: &[u8]) -> impl Iterator<Item = &[u8]> {
    let slashes = full_name.iter().enumerate().rev().filter(|(_, byte)| **byte == b'/');
    std::iter::once(full_name).chain(slashes.map(|(place, _)| &full_name[place + 1..])).take(MOST_NAMES)
}

pub fn answers_to(full_name: &str, name: &str) -> bool {
    names(full_name.as_bytes()).any(|known| known == name.as_bytes())
}

#[test]
fn a_service_answers_to_its_name_with_and_without_its_namespace() {
    let service = full_name("team/rates", "api");
    assert!(["team/rates/api", "api"].iter().all(|name| answers_to(&service, name)));
    assert!(!["reports/api", "pi", "team", ""].iter().any(|name| answers_to(&service, name)));
    assert_eq!(full_name("", "api"), "api");
}
