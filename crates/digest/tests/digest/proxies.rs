//! Traces that have passed through proxies, Collectors and Zipkin's model.

use backtrail_digest::{Builder, Merger};
use backtrail_model::proto::{Value, write_field};
use backtrail_model::record::{Header, Record};
use backtrail_model::{Basis, Class, Headline};
use opentelemetry_proto::tonic::trace::v1::span::SpanKind;

use crate::trace::*;
use crate::{Case, failed_quote, kept};

fn envoy(kind: SpanKind, code: &str, flags: &str, from_ms: u64, to_ms: u64) -> Tree {
    let span = server("proxy", "egress", from_ms, to_ms).kind(kind).with("http.method", "GET");
    span.with("http.status_code", code).with("response_flags", flags).with("upstream_cluster", "outbound|80||rates")
}

fn resource_of(attributes: &[(&str, &str)]) -> Vec<u8> {
    let mut resource = Vec::new();
    for (key, text) in attributes {
        let (mut value, mut pair) = (Vec::new(), Vec::new());
        write_field(&mut value, 1, Value::Bytes(text.as_bytes()));
        write_field(&mut pair, 1, Value::Bytes(key.as_bytes()));
        write_field(&mut pair, 2, Value::Bytes(&value));
        write_field(&mut resource, 1, Value::Bytes(&pair));
    }
    resource
}

/// The headline once one agent holds every visit. `resource` gives each service's attributes.
fn behind_one_agent(case: &Case, resource: impl Fn(&str) -> Vec<(&'static str, &'static str)>) -> Headline {
    let (mut builder, mut merger) = (Builder::default(), Merger::default());
    builder.own_names = vec!["real-name".into()];
    for mut visit in case.tree.visits(true) {
        visit.source.host = "collector".into();
        visit.source.resource = resource_of(&resource(&visit.source.service));
        merger.add(&piece(&mut builder, &visit.source, &visit.records));
    }
    case.headline(merger.merged())
}

#[test]
fn a_code_that_a_proxy_made_up_blames_the_service_that_was_called() {
    for (code, flags) in [("503", "UH"), ("503", "UF,URX"), ("504", "UT")] {
        let call = client("GET", 1, 49).with("http.response.status_code", code).failed("");
        failed_quote([call.over([envoy(SpanKind::Client, code, flags, 2, 48)])])
            .stock_only()
            .blames(Basis::Missing, &format!("rates egress: HTTP {code}"));
        kept(Class::Error, "proxy", "egress", envoy(SpanKind::Server, code, flags, 0, 50))
            .stock_only()
            .blames(Basis::Missing, &format!("rates egress: HTTP {code}"));
    }
}

#[test]
fn a_call_that_times_out_blames_the_service_beyond_its_sidecar() {
    let call = || client("GET", 1, 49).with("http.method", "GET").with("server.address", "rates").failed("ReadTimeout");
    let sidecar = || envoy(SpanKind::Client, "0", "DC", 2, 49);
    failed_quote([call().over([sidecar()])]).stock_only().blames(Basis::Missing, "rates GET: ReadTimeout");
    failed_quote([call().over([sidecar().over([server("rates", "lookup", 3, 900)])])])
        .stock_only()
        .blames(Basis::Missing, "rates lookup: ReadTimeout");
}

#[test]
fn an_untraced_application_that_gives_up_on_a_call_is_not_the_cause() {
    let inbound = server("proxy", "ingress", 0, 50).with("http.status_code", "500").with("response_flags", "-");
    kept(Class::Error, "proxy", "ingress", inbound.over([envoy(SpanKind::Client, "0", "DC", 2, 48)]))
        .stock_only()
        .blames(Basis::Missing, "rates egress: HTTP 500");
}

#[test]
fn a_gateway_that_is_slow_to_report_a_quick_failure_is_not_surely_the_cause() {
    let quote = |code, later: Option<Tree>| {
        let rates = call(server("rates", "lookup", 6, 10).failed("KeyError")).http_500();
        let handler = inner("handler", 3, 42).over([rates]).over(later);
        kept(
            Class::Error,
            "gateway",
            "quote",
            server("gateway", "quote", 0, 43).with("http.status_code", code).over([handler]),
        )
    };
    quote("502", None).blames(Basis::Failure, "rates lookup: KeyError");
    quote("500", None).blames(Basis::Failure, "gateway quote: HTTP 500").gives(true, |it| it.is_cause_approximate);
    quote("502", Some(call(server("depots", "find", 14, 40))))
        .blames(Basis::Failure, "gateway quote: HTTP 502")
        .gives(true, |it| it.is_cause_approximate);
}

#[test]
fn a_server_span_with_its_callers_id_is_that_calls_child() {
    let front = |back: Tree, finish: fn(Tree) -> Tree| {
        let middle = server("middle", "plan", 2, 998)
            .with_id(1)
            .over([finish(client("get", 3, 997).with_id(2)), back.with_id(2)]);
        finish(server("front", "home", 0, 1000)).over([finish(client("get", 1, 999).with_id(1)), finish(middle)])
    };
    kept(Class::Slow, "front", "home", front(server("back", "work", 4, 996), |it| it))
        .stock_only()
        .blames(Basis::Wait, "back work: ");
    kept(Class::Error, "front", "home", front(server("back", "work", 4, 996).failed("KeyError"), Tree::http_500))
        .stock_only()
        .blames(Basis::Failure, "back work: KeyError");
    kept(Class::Slow, "front", "home", front(server("back", "work", 4, 10), |it| it))
        .stock_only()
        .blames(Basis::Wait, "middle get: ")
        .gives(2, |it| it.cause.unwrap().site.span);
}

#[test]
fn a_cause_is_on_the_machine_that_its_resource_names() {
    for (resource, host) in [
        (vec![("host.name", "web-2")], "web-2"),
        (vec![("host.name", "rates-5f7c"), ("k8s.node.name", "node-3")], "node-3"),
        (vec![("host.name", "0f3a9c"), ("container.id", "0f3a9c11")], "collector"),
        (vec![("host.name", "Collector.example.test")], "collector"),
        (vec![("host.name", "real-name")], "collector"),
        (vec![("host.name", "[redacted]")], "collector"),
        (vec![], "collector"),
    ] {
        assert_eq!(behind_one_agent(&failed_quote([]), |_| resource.clone()).cause.unwrap().site.host, host);
    }
}

#[test]
fn a_wrong_clock_behind_the_same_agent_changes_no_duration_or_wait() {
    for skew_ms in [-300_000, 300_000] {
        let booking = server("booking", "book", 10, 110).over([call(server("rates", "lookup", 20, 100))]);
        let phone = server("app", "POST", 0, 120).kind(SpanKind::Client).skewed(skew_ms).over([booking]);
        let case = kept(Class::Slow, "booking", "book", phone);
        for named in ["app", ""] {
            let headline =
                behind_one_agent(&case, |it| Vec::from_iter((it == named).then_some(("host.name", "phone"))));
            let wait = headline.longest_wait.unwrap();
            assert_eq!((headline.duration_ns / MS, &*wait.site.service, wait.duration_ns / MS), (120, "rates", 80));
        }
    }
}

#[test]
fn a_span_that_was_exported_while_open_has_its_last_copys_duration_and_outcome() {
    let ended = kept(Class::Error, "jobs", "report", server("jobs", "report", 0, 9000).failed("KeyError"));
    for open_ms in [0, 1000] {
        let mut visits = ended.tree.visits(true);
        visits.extend(server("jobs", "report", 0, open_ms).visits(true));
        for seed in 0..20 {
            let Headline { duration_ns, response_ns, cause, .. } = ended.headline(&merged(&visits, seed));
            assert_eq!((duration_ns, response_ns, &*cause.unwrap().error), (9000 * MS, Some(9000 * MS), "KeyError"));
        }
    }
}

fn nginx(code: &str, upstream: Option<Tree>) -> Case {
    let span = server("nginx", "/quote", 0, 50).with("http.method", "GET").with("http.status_code", code).failed("");
    kept(Class::Error, "nginx", "/quote", span.over(upstream))
}

#[test]
fn nginx_is_not_surely_the_cause_of_its_502() {
    for (code, is_approximate) in [("502", true), ("504", true), ("500", false), ("503", false)] {
        for subrequest in [None, Some(server("login", "check", 1, 5))] {
            let headline = behind_one_agent(&nginx(code, subrequest), |_| Vec::new());
            assert_eq!(
                (&*headline.cause.unwrap().site.service, headline.is_cause_approximate),
                ("nginx", is_approximate)
            );
        }
    }
}

#[test]
fn a_gateway_with_only_an_unmarked_client_span_is_not_surely_the_cause_of_its_502() {
    let span = server("gateway", "GET", 0, 3).kind(SpanKind::Client).with("http.status_code", "502");
    let case = kept(Class::Error, "gateway", "GET", span.called_from_outside());
    let mut visits = case.tree.visits(true);
    for bytes in &mut visits[0].records {
        let (record, mut inner) = (Record::parse(bytes).unwrap().0, Vec::new());
        Record { header: Header { flags: 0, ..record.header }, ..record }.append_to(&mut inner);
        *bytes = inner;
    }
    assert!(case.headline(&merged(&visits, 0)).is_cause_approximate);
}

#[test]
fn nginxs_504_blames_the_upstream_that_outlasted_it() {
    nginx("504", Some(server("rates", "lookup", 1, 900))).blames(Basis::Missing, "rates lookup: HTTP 504");
    nginx("502", Some(server("rates", "lookup", 1, 49).failed("KeyError")))
        .blames(Basis::Failure, "rates lookup: KeyError");
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: the pod passes for another machine")]
fn known_issue_a_pod_that_gives_only_its_host_name_to_a_collector_has_its_nodes_name_and_clock() {
    let mail = server("mailer", "mail", 20, 70).kind(SpanKind::Consumer).skewed(5000);
    let case = failed_quote([inner("send", 10, 11).over([mail])]).measured(&[("gateway-1", 0), ("mailer-1", 5000)]);
    let read = |resource: &[_]| {
        let (mut builder, mut merger) = (Builder::default(), Merger::default());
        for mut visit in case.tree.visits(true) {
            visit.source.resource = resource_of(resource);
            merger.add(&piece(&mut builder, &visit.source, &visit.records));
        }
        let headline = case.headline(merger.merged());
        (headline.cause.unwrap().site.host, headline.duration_ns / MS)
    };
    let on_nodes = read(&[]);
    assert_eq!(on_nodes, ("gateway-1".into(), 70));
    assert_eq!(read(&[("host.name", "shop-5f7c")]), on_nodes, "KNOWN ISSUE: the pod passes for another machine");
}
