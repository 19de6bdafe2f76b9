//! The pods on this agent's Kubernetes node, by which a source gets the names of its pod, namespace and workload.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::{PoisonError, RwLock};
use std::time::{Duration, Instant};

use backtrail_model::Source;
use backtrail_model::origin::{NAMESPACE_KEY, POD_KEY};

use crate::exporter::{Exporter, is_generated_for_a_container};

/// A pod's last spans, and a spool that it has left, can come after its deletion.
const KEPT: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Pod {
    pub name: String,
    pub namespace: String,
    /// Such as `k8s.deployment.name`, with its value.
    pub workload: Option<(&'static str, String)>,
    /// Those that are its alone.
    pub addresses: Vec<IpAddr>,
}

#[derive(Debug)]
struct Known {
    pod: Pod,
    /// Since when it may be gone.
    doubted_at: Option<Instant>,
}

/// By their UIDs.
#[derive(Debug, Default)]
pub struct Pods(RwLock<BTreeMap<String, Known>>);

impl Pods {
    pub fn set(&self, uid: String, pod: Pod, is_deleted: bool, now: Instant) {
        let mut all = self.0.write().unwrap_or_else(PoisonError::into_inner);
        all.retain(|_, known| known.doubted_at.is_none_or(|at| now < at + KEPT));
        all.insert(uid, Known { pod, doubted_at: is_deleted.then_some(now) });
    }

    /// Call it when changes may have been missed, and before all pods are [set](Self::set) again.
    pub fn doubt_all(&self, now: Instant) {
        let mut all = self.0.write().unwrap_or_else(PoisonError::into_inner);
        all.values_mut().for_each(|known| _ = known.doubted_at.get_or_insert(now));
    }

    /// For a process that writes to a ring or a spool, and so runs on this node.
    pub fn name_local(&self, source: &mut Source) {
        self.name(source, Exporter::Sdk, None);
    }

    /// Adds the names that the resource lacks, if exactly one pod fits it.
    pub(crate) fn name(&self, source: &mut Source, exporter: Exporter, peer: Option<IpAddr>) {
        let all = self.0.read().unwrap_or_else(PoisonError::into_inner);
        if all.is_empty() {
            return;
        }
        let (own, namespace, is_direct) = (source.text(POD_KEY), source.text(NAMESPACE_KEY), exporter == Exporter::Sdk);
        let only = |fits: &dyn Fn(&Known) -> bool| {
            let agrees =
                |pod: &Pod| own.is_none_or(|it| it == pod.name) && namespace.is_none_or(|it| it == pod.namespace);
            let found = Vec::from_iter(all.values().filter(|known| agrees(&known.pod) && fits(known)));
            // A new pod may have a deleted one's address or name.
            let has_live = found.iter().any(|known| known.doubted_at.is_none());
            let mut found = found.into_iter().filter(|known| !has_live || known.doubted_at.is_none());
            found.next().filter(|_| found.next().is_none()).map(|known| &known.pod)
        };
        let peer = peer.filter(|_| is_direct).map(|peer| peer.to_canonical());
        // A Collector can bring the spans of another node's `db-0`, in another namespace.
        let is_unique = |name: &&str| is_direct || namespace.is_some() || is_generated_for_a_container(name);
        let name = own.or_else(|| source.text("host.name")).filter(is_unique);
        // A pod that may be gone may have passed its address on. A host's name is its pod's, cut to 63 bytes.
        let may_be_sender = |known: &Known| {
            known.doubted_at.is_none() || own.is_some() || name.is_none_or(|name| known.pod.name.starts_with(name))
        };
        let by_address =
            peer.and_then(|peer| only(&|known| known.pod.addresses.contains(&peer) && may_be_sender(known)));
        let Some(pod) = by_address.or_else(|| only(&|known| Some(&*known.pod.name) == name)) else { return };
        source.add_pods_name(POD_KEY, &pod.name);
        source.add_pods_name(NAMESPACE_KEY, &pod.namespace);
        pod.workload.iter().for_each(|(key, name)| source.add_pods_name(key, name));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GENERATED: &str = "rates-5f7c9d8b6-x2k4q";

    fn add(pods: &Pods, namespace: &str, name: &str, address: u8, is_deleted: bool, now: Instant) {
        let (workload, addresses) = (None, vec![IpAddr::from([10, 0, 0, address])]);
        let pod = Pod { name: name.into(), namespace: namespace.into(), workload, addresses };
        pods.set(format!("{namespace}/{name}"), pod, is_deleted, now);
    }

    fn namespace(pods: &Pods, exporter: Exporter, address: u8, resource: &[(&str, &str)]) -> Option<String> {
        let mut source = Source::default();
        resource.iter().for_each(|(key, text)| source.add_text(key, text));
        let peer = std::net::Ipv4Addr::new(10, 0, 0, address).to_ipv6_mapped();
        pods.name(&mut source, exporter, Some(peer.into()));
        source.text(NAMESPACE_KEY).map(String::from)
    }

    #[test]
    fn a_source_is_named_only_if_one_pod_fits() {
        use Exporter::*;
        let (pods, now) = (Pods::default(), Instant::now());
        for (namespace, name, address) in [("a", "db-0", 1), ("b", "db-0", 2), ("c", "web-0", 3), ("d", GENERATED, 4)] {
            add(&pods, namespace, name, address, false, now);
        }
        let cases: [(_, _, &[_], _); 8] = [
            (Sdk, 2, &[], Some("b")),
            (Sdk, 2, &[(POD_KEY, "another")], None),
            (Sdk, 9, &[("host.name", "web-0")], Some("c")),
            (Sdk, 9, &[("host.name", "db-0")], None),
            (Collector, 2, &[], None),
            (Unknown, 2, &[], None),
            (Collector, 2, &[("host.name", "web-0")], None),
            (Collector, 2, &[("host.name", GENERATED)], Some("d")),
        ];
        for (exporter, address, resource, expected) in cases {
            assert_eq!(namespace(&pods, exporter, address, resource).as_deref(), expected, "{exporter:?} {resource:?}");
        }
    }

    #[test]
    fn a_span_that_is_sent_before_and_after_its_pod_is_known_is_one_span() {
        use backtrail_model::identity::Identifier;
        let pods = Pods::default();
        let exported = || {
            let mut source = Source::default();
            source.add_text("service.name", "rates");
            pods.name(&mut source, Exporter::Sdk, Some([10, 0, 0, 1].into()));
            source.add_text("host.name", "node-1");
            (source.text(POD_KEY).is_some(), Identifier::new(&source).identify(&[]))
        };
        let (_, identity) = exported();
        add(&pods, "shop", GENERATED, 1, false, Instant::now());
        assert_eq!(exported(), (true, identity));
    }

    #[test]
    fn a_pod_that_may_be_gone_does_not_name_a_sender_with_another_name() {
        let (pods, now) = (Pods::default(), Instant::now());
        let from = |name| namespace(&pods, Exporter::Sdk, 1, &[("host.name", name)]);
        add(&pods, "old", "billing-0", 1, true, now);
        assert_eq!([from("billing-0").as_deref(), from("cart-0").as_deref()], [Some("old"), None]);
        add(&pods, "new", "cart-0", 9, false, now);
        assert_eq!(from("cart-0").unwrap(), "new");
    }

    #[test]
    #[should_panic(expected = "KNOWN ISSUE: the address alone has named a pod that may be gone")]
    fn known_issue_a_nameless_sender_is_not_taken_for_the_pod_that_last_had_its_address() {
        let (pods, now) = (Pods::default(), Instant::now());
        add(&pods, "old", "billing-0", 1, true, now);
        add(&pods, "new", "cart-0", 9, false, now);
        let named = namespace(&pods, Exporter::Sdk, 1, &[]);
        assert_ne!(named.as_deref(), Some("old"), "KNOWN ISSUE: the address alone has named a pod that may be gone");
    }

    #[test]
    fn a_deleted_pod_names_its_last_spans_until_another_has_its_address() {
        let (pods, now) = (Pods::default(), Instant::now());
        let at = |address| namespace(&pods, Exporter::Sdk, address, &[]);
        add(&pods, "old", "web", 1, true, now);
        add(&pods, "missed", "web", 2, false, now);
        assert_eq!(at(1).unwrap(), "old");
        pods.doubt_all(now);
        add(&pods, "new", "web", 1, false, now);
        assert_eq!([at(1).unwrap(), at(2).unwrap()], ["new", "missed"]);
        add(&pods, "new", "web", 1, false, now + KEPT);
        assert_eq!(at(2), None);
    }
}
