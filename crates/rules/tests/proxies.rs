//! What proxies say of a request, and spans that a Collector sends again.

mod support;

use backtrail_model::Class;
use backtrail_model::proto::Value::{Bytes, Varint};
use backtrail_model::record::{Body, Header, LOOSE_VISIT, Record, flag};
use backtrail_rules::{Callee, Judge, Redactor, has_failed};
use support::{KEY, REQUEST, header, message, source, span};

const SERVER: u64 = 2;
const CLIENT: u64 = 3;

fn tagged(kind: u64, tags: &[(&str, &str)]) -> Vec<u8> {
    let pair = |(key, value): &(&str, &str)| {
        let value = message(&[(1, Bytes(value.as_bytes()))]);
        message(&[(9, Bytes(&message(&[(1, Bytes(key.as_bytes())), (2, Bytes(&value))])))])
    };
    [message(&[(6, Varint(kind))]), span("ingress", 5), tags.iter().flat_map(pair).collect()].concat()
}

fn exported() -> Header {
    Header { visit: LOOSE_VISIT, ..header(1, REQUEST | flag::REPEATABLE) }
}

fn fired(span: &[u8]) -> String {
    let fired = Judge::new(KEY).span(&exported(), span, &source("gateway"), 0);
    fired.map(|(_, cause)| format!("{} {}", cause.rule, cause.error).trim().into()).unwrap_or_default()
}

#[test]
fn envoys_code_and_flags_decide_whatever_its_error_marks_say() {
    let error_status = message(&[(15, Bytes(&message(&[(3, Varint(2))])))]);
    for (code, flags, expected) in [
        ("0", "DC", "cancelled"),
        ("0", "DR", "cancelled"),
        ("200", "DC", "aborted"),
        ("200", "DR", ""),
        ("200", "DC,DR", ""),
        ("101", "DC", ""),
        ("204", "DC", ""),
        ("0", "-", "aborted"),
        ("200", "SI", "aborted"),
        ("408", "UMSDR", "aborted"),
        ("200", "UC", "failed Envoy UC"),
        ("200", "UPE,DC", "failed Envoy UPE,DC"),
        ("503", "UF,URX", "failed HTTP 503"),
        ("500", "DC", "failed HTTP 500"),
        ("404", "NR", ""),
        ("409", "URX", ""),
        ("429", "RL", ""),
    ] {
        let tags = [("http.status_code", code), ("response_flags", flags), ("error", "true")];
        // The Collector's Zipkin receiver turns the tag into the status.
        for span in [
            tagged(SERVER, &tags),
            tagged(SERVER, &tags[..2]),
            [tagged(CLIENT, &tags[..2]), error_status.clone()].concat(),
        ] {
            assert_eq!(fired(&span), expected, "{code} {flags}");
            let mut record = Vec::new();
            Record { header: exported(), body: Body::Span(&span) }.append_to(&mut record);
            for hidden in ["http.status_code", "response_flags", "*"] {
                let mut out = Vec::new();
                Redactor::from(vec![hidden.to_owned()]).records(&record, &mut out);
                let Body::Span(shown) = Record::parse(&out).unwrap().0.body else { panic!("no span") };
                assert_eq!(has_failed(shown), has_failed(&span), "{code} {flags} without {hidden}");
            }
        }
    }
    let grpc =
        |code| [("http.status_code", "200"), ("grpc.status_code", code), ("response_flags", "-"), ("error", "true")];
    assert_eq!([grpc("5"), grpc("13")].map(|tags| fired(&tagged(CLIENT, &tags))), ["", "failed gRPC 13"]);
    assert_eq!(
        fired(&tagged(SERVER, &[("http.status_code", "200"), ("response_flags", "-"), ("error", "true")])),
        "failed"
    );
}

#[test]
fn a_499_is_a_client_that_left() {
    assert_eq!(fired(&tagged(SERVER, &[("http.status_code", "499")])), "cancelled");
}

#[test]
fn a_code_that_the_proxy_made_up_is_no_answer_from_its_upstream() {
    for (kind, flags, cluster, name, has_answered) in [
        (CLIENT, "UH", "outbound|80|v2|rates.prod.svc.cluster.local;", "rates.prod.svc.cluster.local", false),
        (CLIENT, "UF,URX", "PassthroughCluster", "shop.example.test", false),
        (CLIENT, "URX", "rates", "rates", true),
        (SERVER, "UT", "rates", "rates", false),
        (SERVER, "UF", "inbound|8080||", "", false),
    ] {
        let url = ("http.url", "https://shop.example.test/quote");
        let span =
            tagged(kind, &[("http.status_code", "503"), ("response_flags", flags), ("upstream_cluster", cluster), url]);
        assert_eq!(
            Callee::of(&span, &Redactor::default()),
            Callee { name: name.into(), has_answered: Some(has_answered) }
        );
    }
}

#[test]
fn a_span_that_is_sent_again_fires_once() {
    let (mut judge, failed) = (Judge::new(KEY), tagged(SERVER, &[("http.status_code", "500")]));
    let mut fires = |span: &[u8], now_ms| judge.span(&exported(), span, &source("booking"), now_ms).map(|it| it.0);
    assert_eq!([fires(&failed, 0), fires(&failed, 70_000)], [Some(Class::Error), None]);
    let another = [message(&[(2, Bytes(b"12345678"))]), failed].concat();
    assert_eq!(fires(&another, 70_000), Some(Class::Error));
}

#[test]
fn a_response_that_envoy_cuts_by_closing_its_clients_connection_fires() {
    let cut = tagged(SERVER, &[("http.status_code", "200"), ("response_flags", "DC")]);
    assert_eq!(fired(&cut), "aborted");
    let call = |status: &[_]| {
        fired(&tagged(SERVER, &[&[("http.status_code", "200"), ("response_flags", "DC")], status].concat()))
    };
    assert_eq!([call(&[("grpc.path", "/Rates/Watch")]), call(&[("grpc.status_code", "0")])], ["aborted", ""]);
}
