//! Where a source's spans ran. That is not the host of their agent if a Collector has gathered them from several machines.

use crate::Source;
use crate::attribute::{self, field};
use crate::identity::REDACTED;
use crate::proto::{Fields, Value, repeated, write_field};

/// A resource with one of these has a container's name as its `host.name`.
const CONTAINER_KEYS: [&str; 3] = ["container.id", POD_KEY, "k8s.pod.uid"];
pub const POD_KEY: &str = "k8s.pod.name";
pub const NAMESPACE_KEY: &str = "k8s.namespace.name";
/// The kinds of Kubernetes object that run pods, each with the key for its name.
pub const WORKLOADS: [(&str, &str); 4] = [
    ("Deployment", "k8s.deployment.name"),
    ("StatefulSet", "k8s.statefulset.name"),
    ("DaemonSet", "k8s.daemonset.name"),
    ("Job", "k8s.job.name"),
];
const NODE_KEY: &str = "k8s.node.name";
/// A resource with one of these is a browser's or a phone's.
const DEVICE_KEYS: [&str; 5] =
    ["browser.brands", "browser.language", "browser.platform", "device.id", "device.model.identifier"];
const LANGUAGE_KEY: &str = "telemetry.sdk.language";
/// [`Source::host`] inside an agent, for a source whose `host.name` is known to be of that machine or of a container on it.
pub const THIS_MACHINE: &str = "localhost";

/// Whether this `KeyValue` of a resource is from [`Source::add_pods_name`].
pub fn is_pods_name(pair: &[u8]) -> bool {
    let mut parts = Fields::new(pair);
    matches!((parts.next(), parts.next()), (Some((2, _)), Some((1, Value::Bytes(key)))) if key.starts_with(b"k8s."))
}

impl Source {
    /// The value of one of the resource's attributes.
    pub fn text(&self, key: &str) -> Option<&str> {
        let value = attribute::find(&self.resource, field::RESOURCE_ATTRIBUTES, key)?;
        str::from_utf8(repeated(value, field::STRING).last()?).ok()
    }

    /// Gives the resource an attribute, unless it has that key.
    pub fn add_text(&mut self, key: &str, text: &str) {
        self.add_attribute(key, text, false);
    }

    /// The same for a name that the agent has looked up, and that a span's other copies may lack. The pair has its value
    /// before its key, which no reader of OTLP minds, and by which [`is_pods_name`] knows it.
    pub fn add_pods_name(&mut self, key: &str, text: &str) {
        self.add_attribute(key, text, true);
    }

    fn add_attribute(&mut self, key: &str, text: &str, has_value_first: bool) {
        let key = Value::Bytes(key.as_bytes());
        let has_key =
            |field| matches!(field, (1, Value::Bytes(pair)) if Fields::new(pair).any(|part| part == (1, key)));
        let mut fields = Fields::new(&self.resource);
        if fields.any(has_key) {
            return;
        }
        // After the last well-formed field, where a reader still reaches it.
        let end = self.resource.len() - fields.rest().len();
        let (mut value, mut pair, mut attribute) = (Vec::new(), Vec::new(), Vec::new());
        write_field(&mut value, 1, Value::Bytes(text.as_bytes()));
        let mut parts = [(1, key), (2, Value::Bytes(&value))];
        parts.rotate_left(has_value_first.into());
        parts.into_iter().for_each(|(number, part)| write_field(&mut pair, number, part));
        write_field(&mut attribute, 1, Value::Bytes(&pair));
        self.resource.splice(end..end, attribute);
    }

    pub fn workload(&self) -> Option<&str> {
        WORKLOADS.iter().find_map(|(_, key)| self.text(key))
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
