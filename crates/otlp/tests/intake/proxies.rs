//! The flags that a proxy's client spans get.

use backtrail_model::record::flag;
use opentelemetry_proto::tonic::trace::v1::{Span, Status};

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
#[should_panic(expected = "KNOWN ISSUE: only Envoy's attributes show a proxy")]
async fn known_issue_a_gateways_client_span_with_no_flags_and_no_mark_of_envoy_may_be_a_request() {
    let intake = Harness::start().await;
    let attributes = vec![text("http.status_code", "503")];
    let call = Span { kind: 3, parent_span_id: vec![7; 8], flags: 0, attributes, ..span(1) };
    intake.post(&[PROTOBUF], request([call])).await;
    assert_ne!(intake.take_spans()[0].0.flags & flag::ENTRY, 0, "KNOWN ISSUE: only Envoy's attributes show a proxy");
}
