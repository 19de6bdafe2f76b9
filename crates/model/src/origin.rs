//! Where a source's spans ran. That is not the host of their agent if a Collector has gathered them from several machines.

use crate::Source;
use crate::attribute::{self, field};
use crate::identity::REDACTED;
use crate::proto::repeated;

/// A resource with one of these has a container's name as its `host.name`.
const CONTAINER_KEYS: [&str; 3] = ["container.id", "k8s.pod.name", "k8s.pod.uid"];
const NODE_KEY: &str = "k8s.node.name";
/// A resource with one of these is a browser's or a phone's.
const DEVICE_KEYS: [&str; 5] =
    ["browser.brands", "browser.language", "browser.platform", "device.id", "device.model.identifier"];
const LANGUAGE_KEY: &str = "telemetry.sdk.language";
/// [`Source::host`] inside an agent, for a source whose `host.name` is known to be of that machine or of a container on it.
pub const THIS_MACHINE: &str = "localhost";

impl Source {
    fn text(&self, key: &str) -> Option<&str> {
        let value = attribute::find(&self.resource, field::RESOURCE_ATTRIBUTES, key)?;
        str::from_utf8(repeated(value, field::STRING).last()?).ok()
    }

    /// The machine that the resource names, unless that is [`Self::host`].
    pub fn other_machine(&self) -> Option<&str> {
        let is_other = |name: &&str| !["", "localhost", REDACTED].contains(name) && !is_same_machine(name, &self.host);
        self.text(NODE_KEY).or_else(|| self.bare_host_name()).filter(is_other)
    }

    /// The resource's `host.name`, if nothing else in it says whether that is a machine's or a container's.
    pub fn bare_host_name(&self) -> Option<&str> {
        let is_explained = || CONTAINER_KEYS.into_iter().chain([NODE_KEY]).any(|key| self.text(key).is_some());
        self.text("host.name").filter(|_| !is_explained())
    }

    /// Whether an OpenTelemetry SDK made the spans, in the process that did the work.
    pub fn is_an_sdks(&self) -> bool {
        self.text(LANGUAGE_KEY).is_some()
    }

    /// Whether the spans ran in a browser or a phone, and so outside the fleet.
    pub fn is_a_devices(&self) -> bool {
        let has = |key| attribute::find(&self.resource, field::RESOURCE_ATTRIBUTES, key).is_some();
        self.text(LANGUAGE_KEY) == Some("webjs") || DEVICE_KEYS.into_iter().any(has)
    }
}

/// Either name may lack its domain.
pub fn is_same_machine(one: &str, other: &str) -> bool {
    one.split('.').zip(other.split('.')).all(|(one, other)| one.eq_ignore_ascii_case(other))
}
