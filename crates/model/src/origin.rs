//! Where a source's spans ran. That is not the host of their agent if a Collector has gathered them from several machines.

use crate::Source;
use crate::attribute::{self, field};
use crate::identity::REDACTED;
use crate::proto::repeated;

/// A resource with one of these has a container's name as its `host.name`.
const CONTAINER_KEYS: [&str; 3] = ["container.id", "k8s.pod.name", "k8s.pod.uid"];

impl Source {
    /// The machine that the resource names, unless that is [`Self::host`].
    pub fn other_machine(&self) -> Option<&str> {
        let text = |key| {
            let value = attribute::find(&self.resource, field::RESOURCE_ATTRIBUTES, key)?;
            str::from_utf8(repeated(value, field::STRING).last()?).ok()
        };
        let is_container = || CONTAINER_KEYS.into_iter().any(|key| text(key).is_some());
        let is_other = |name: &&str| !["", "localhost", REDACTED].contains(name) && !is_same_machine(name, &self.host);
        match text("k8s.node.name") {
            Some(node) => Some(node).filter(is_other),
            None => text("host.name").filter(|name| is_other(name) && !is_container()),
        }
    }
}

/// Either name may lack its domain.
pub fn is_same_machine(one: &str, other: &str) -> bool {
    one.split('.').zip(other.split('.')).all(|(one, other)| one.eq_ignore_ascii_case(other))
}
