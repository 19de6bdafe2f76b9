//! Healthy requests that the built-in triggers would otherwise take for slow or hung: health probes and streams.

use backtrail_model::proto::SpanHead;
use backtrail_model::record::WITHHELD_KEY;

use crate::attribute::{self, field};
use crate::outcome::has_http_status;
use crate::redact::ASGI_ENDINGS;

/// A probe does no work, so its tail is scheduling noise. Under a tenth of Kubernetes' default timeout it is not slow.
const SLOW_PROBE_NS: u64 = 100_000_000;
/// A probe's path has one of these as its last segment, or as the one before, like `/actuator/health/liveness`.
const HEALTH_SEGMENTS: [&str; 4] = ["health", "healthz", "healthcheck", "grpc.health.v1.Health"];
const HEALTH_CHECKS: [&str; 6] = ["live", "liveness", "ready", "readiness", "startup", "Check"];
/// These are ordinary words, so they count only as the whole path.
const PROBE_PATHS: [&str; 7] = ["/livez", "/readyz", "/live", "/ready", "/ping", "/-/healthy", "/-/ready"];
/// Istio moves a pod's probes under this path.
const ISTIO_PROBES: &str = "/app-health/";
const PROBE_AGENTS: [&str; 5] = ["kube-probe/", "ELB-HealthChecker/", "GoogleHC/", "Envoy/HC", "Consul Health Check"];
pub(crate) const KIND_INTERNAL: u8 = 1;

/// Whether a request that is over its threshold is a health probe that was still answered quickly.
pub fn is_prompt_probe(span: &[u8], head: &SpanHead<'_>) -> bool {
    let text = |key| attribute::find(span, field::SPAN_ATTRIBUTES, key).map(attribute::text);
    let named_path = head.name.rsplit(|&byte| byte == b' ').next().unwrap_or_default();
    let mut paths =
        ["url.path", "http.target", "url.full", "http.url"].into_iter().filter_map(text).chain([named_path.into()]);
    let mut agents = ["user_agent.original", "http.user_agent", "user_agent"].into_iter().filter_map(text);
    head.duration_ns() < Some(SLOW_PROBE_NS)
        && (paths.any(|path| str::from_utf8(&path).is_ok_and(is_probe_path))
            || agents.any(|agent| PROBE_AGENTS.iter().any(|known| agent.starts_with(known.as_bytes()))))
}

/// Takes a path or a whole URL.
fn is_probe_path(target: &str) -> bool {
    let target = target.split('?').next().unwrap_or_default();
    let path = target.split_once("://").map_or(target, |(_, rest)| rest.find('/').map_or("", |start| &rest[start..]));
    let path = path.trim_end_matches('/');
    let mut segments = path.rsplit('/').peekable();
    segments.next_if(|last| HEALTH_CHECKS.contains(last));
    PROBE_PATHS.contains(&path)
        || path.starts_with(ISTIO_PROBES)
        || segments.next().is_some_and(|segment| HEALTH_SEGMENTS.contains(&segment))
}

/// Whether the span shows that its visit has begun to respond, so that a request that stays open is a stream and has
/// not hung. It is an internal span with the response's status, named like the `http send` of OpenTelemetry's ASGI layer.
/// An application's own span may have the status of a call that it made.
pub fn begins_response(span: &[u8]) -> bool {
    let head = SpanHead::scan(span);
    let is_named_so = |ending: &&str| head.name.ends_with(ending.trim_start().as_bytes());
    head.kind == KIND_INTERNAL
        && ASGI_ENDINGS.iter().any(is_named_so)
        && has_http_status(span)
        && attribute::find(span, field::SPAN_ATTRIBUTES, WITHHELD_KEY).is_none()
}

/// The name that this span gives to its visit's open request. A plug-in adds it if the route was not known at the Begin.
pub fn request_name(span: &[u8]) -> Option<&[u8]> {
    attribute::find(span, field::SPAN_ATTRIBUTES, "backtrail.names_request").map(|_| SpanHead::scan(span).name)
}
