//! What a proxy's span says of its request. Envoy, and so Istio and most gateways, says it in `response_flags`.

use crate::attribute::{self, field};
use crate::ending::EndedBy;

pub const FLAGS_KEY: &str = "response_flags";
/// The code that nginx logs for a client that left before the response. Traefik, Kong and others follow it.
pub const CLIENT_LEFT: u16 = 499;

/// What Envoy's flags add up to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Account {
    pub ended_by: Option<EndedBy>,
    /// The upstream gave no whole answer, so any error code is the proxy's own.
    pub lacks_answer: bool,
    /// Only `DC` blames the client. Envoy writes that whichever side closes the client's connection.
    is_side_assumed: bool,
}

impl Account {
    /// Takes `-`, or flags such as `UF,URX`. Any other text is not Envoy's.
    pub fn of(flags: &[u8]) -> Option<Self> {
        let has = |wanted: &[&str]| {
            flags.split(|&byte| byte == b',').any(|flag| wanted.iter().any(|it| it.as_bytes() == flag))
        };
        let is_list = !flags.is_empty() && flags.iter().all(|byte| byte.is_ascii_uppercase() || b",-".contains(byte));
        // The upstream could not be found, reached or waited for, or it broke off.
        let lacks_answer = has(&["UH", "UF", "UO", "NC", "DF", "UT", "UC", "UR", "UPE", "LR"]);
        let ended_by = match () {
            () if lacks_answer || has(&["OM"]) => Some(EndedBy::Server),
            () if has(&["DC", "DR", "DPE"]) => Some(EndedBy::Client),
            // A limit on idleness or age ends a healthy stream just as it does a stalled one.
            () if has(&["SI", "DT", "UMSDR"]) => Some(EndedBy::Unknown),
            () => None,
        };
        let is_side_assumed = ended_by == Some(EndedBy::Client) && !has(&["DR", "DPE"]);
        is_list.then_some(Self { ended_by, lacks_answer, is_side_assumed })
    }

    /// The account of a request that was answered with this HTTP code, and has no RPC status to show that its body was whole.
    pub fn during_response(self, code: u16) -> Self {
        let has_body = !matches!(code, ..200 | 204 | 304 | CLIENT_LEFT);
        Self { ended_by: if self.is_side_assumed && has_body { Some(EndedBy::Unknown) } else { self.ended_by }, ..self }
    }
}

fn has_text(span: &[u8], key: &str, is_wanted: impl FnOnce(&[u8]) -> bool) -> bool {
    attribute::find(span, field::SPAN_ATTRIBUTES, key).is_some_and(|value| is_wanted(&attribute::text(value)))
}

pub fn is_proxys(span: &[u8]) -> bool {
    has_text(span, FLAGS_KEY, |_| true) || has_text(span, "component", |name| name == b"proxy")
}

/// Istio's name for a proxy begins with its job.
pub fn is_sidecars(span: &[u8]) -> bool {
    has_text(span, "node_id", |name| name.starts_with(b"sidecar~"))
}

pub fn is_gateways(span: &[u8]) -> bool {
    has_text(span, "node_id", |name| name.starts_with(b"router~"))
}

/// The service behind one of Envoy's clusters. Istio names those as in `outbound|80|v2|rates.prod.svc.cluster.local`.
/// A cluster that leads to the proxy's own application, or to any address, has none.
pub fn service_of_cluster(cluster: &str) -> Option<&str> {
    let name = cluster.trim_end_matches(';').rsplit('|').next()?;
    let is_nameless = ["", "-", "BlackHoleCluster"].contains(&name) || name.contains("PassthroughCluster");
    (!is_nameless && !cluster.starts_with("inbound")).then_some(name)
}
