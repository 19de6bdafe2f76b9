//! The flags that a proxy's client spans get, and where a Collector's spans ran.

use backtrail_model::origin::THIS_MACHINE;
use backtrail_model::record::flag;
use opentelemetry_proto::tonic::trace::v1::{Span, Status};
use prost::Message;

use crate::harness::*;

#[tokio::test]
async fn a_proxys_client_span_may_be_a_request_unless_it_shows_itself_to_be_a_call() {
    const ENTRY: u8 = flag::TOP | flag::ENTRY;
    let intake = Harness::start().await;
    for (flags, code, node, expected) in [
        (0, "503", "emissary", ENTRY | flag::FAILED),
        (0, "404", "router~10.4.0.2", ENTRY),
        (0x301, "404", "emissary", ENTRY),
        (0x101, "503", "emissary", flag::FAILED),
        (0x301, "404", "sidecar~10.4.0.7", 0),
        (0x301, "503", "sidecar~10.4.0.7", ENTRY | flag::FAILED),
    ] {
        let attributes = vec![text("node_id", node), text("http.status_code", code), text("response_flags", "-")];
        let status = Some(Status { code: 2, ..Status::default() });
        let call = Span { kind: 3, parent_span_id: vec![7; 8], flags, attributes, status, ..span(1) };
        intake.post(&[PROTOBUF], request([call])).await;
        assert_eq!(intake.take_spans()[0].0.flags & (ENTRY | flag::FAILED), expected, "{flags} {code} {node}");
    }
}

#[tokio::test]
async fn a_host_name_is_a_local_containers_unless_a_collector_may_have_brought_it() {
    let intake = Harness::start().await;
    for (user_agent, key, name, is_local) in [
        ("OTel-OTLP-Exporter-JavaScript/0.200.0", "host.name", "shop-0", true),
        ("OTel OTLP Exporter Go/1.27.0 grpc-go/1.64.0", "host.name", "shop-0", true),
        ("grpc-python/1.60.0 grpc-c/37.0.0 (linux; chttp2)", "host.name", "shop-0", true),
        ("OTel-OTLP-Exporter-Java/1.55.0", "k8s.node.name", "node-3", false),
        ("OpenTelemetry Collector/0.120.0 (linux/amd64) grpc-go/1.70.0", "host.name", "web-2", false),
        ("Our own build/1.0 (linux/arm64)", "host.name", "shop-5f7c9d8b6-x2k4q", false),
        ("script", "host.name", "shop-5f7c9d8b6-x2k4q", true),
        ("script", "host.name", "0f3a9c11be42", true),
        ("script", "host.name", "web-24567", false),
        ("", "host.name", "web-2", false),
    ] {
        let resource = wrap(&[1, 1], &text(key, name).encode_to_vec());
        let body = wrap(&[1], &[resource, wrap(&[2, 2], &span(1).encode_to_vec())].concat());
        intake.post(&[PROTOBUF, ("user-agent", user_agent)], body).await;
        assert_eq!(intake.take()[0].source.host == THIS_MACHINE, is_local, "{user_agent}: {name}");
    }
}
