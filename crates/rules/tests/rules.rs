//! Built-in triggers, the rules file and redaction.

mod support;

use backtrail_model::proto::Value::{self, Bytes, Varint};
use backtrail_model::record::{self, Body, Record, flag};
use backtrail_model::{Cause, Class, Source, Threshold};
use backtrail_rules::{Judge, Rules};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use support::{KEY, REQUEST, header, message, source, span};

const SAMPLE: &str = include_str!("../sample-rules.toml");
const INNER: u8 = flag::AUTOMATIC;
const VISIT: u8 = flag::AUTOMATIC | flag::TOP;

fn judge(rules: &str) -> Judge {
    let mut judge = Judge::new(KEY);
    judge.set_rules(Rules::parse(rules).unwrap());
    judge
}

/// One attribute, as field `number` of its message.
fn attribute(number: u32, key: &str, value: (u32, Value<'_>)) -> Vec<u8> {
    message(&[(number, Bytes(&message(&[(1, Bytes(key.as_bytes())), (2, Bytes(&message(&[value])))])))])
}

fn failure(text: &str) -> Vec<u8> {
    message(&[(15, Bytes(&message(&[(2, Bytes(text.as_bytes())), (3, Varint(2))])))])
}

fn record_of(span: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    Record { header: header(1, REQUEST), body: Body::Span(span) }.append_to(&mut bytes);
    bytes
}

#[test]
fn by_default_only_a_failed_entry_fires() {
    for flags in 0..32 {
        let span = [span("pay", 5), if flags & flag::FAILED != 0 { failure("") } else { Vec::new() }].concat();
        let fired = Judge::new(KEY).span(&header(1, flags), &span, &source("payments"), 0);
        let expected = (flags == REQUEST | flag::FAILED).then_some((Class::Error, "failed".into()));
        assert_eq!(fired.map(|(class, cause)| (class, cause.rule)), expected);
        assert_eq!(Judge::new(KEY).wants(flags), flags & REQUEST == REQUEST);
    }
}

#[test]
fn a_server_error_fires_whether_or_not_the_status_was_set() {
    let number = |key, code| attribute(9, key, (3, Varint(code)));
    let text = |key, value: &str| attribute(9, key, (1, Bytes(value.as_bytes())));
    let (http, grpc) = (|code| number("http.response.status_code", code), |code| number("rpc.grpc.status_code", code));
    let status_ok = message(&[(15, Bytes(&message(&[(3, Varint(1))])))]);
    let cases = [
        (vec![http(500)], Some("HTTP 500")),
        (vec![text("http.status_code", "503")], Some("HTTP 503")),
        (vec![http(500), text("error.type", "500")], Some("HTTP 500")),
        (vec![http(500), text("error.type", "TimeoutError")], Some("TimeoutError")),
        (vec![http(200), grpc(13)], Some("gRPC 13")),
        (vec![http(200), grpc(14), failure("")], Some("gRPC 14")),
        (vec![text("rpc.response.status_code", "UNAVAILABLE"), text("error.type", "UNAVAILABLE")], Some("gRPC 14")),
        (vec![http(200), failure("the stream broke")], Some("the stream broke")),
        (vec![http(404), failure("")], Some("HTTP 404")),
        (vec![http(404)], None),
        (vec![http(200), grpc(0)], None),
        (vec![http(200), grpc(5)], None),
        (vec![http(503), status_ok], Some("HTTP 503")),
    ];
    for (place, (parts, label)) in cases.into_iter().enumerate() {
        let span = [span("pay", 5), parts.concat()].concat();
        for (mut judge, flags) in [(Judge::new(KEY), REQUEST), (judge(SAMPLE), INNER)] {
            let fired = judge.span(&header(1, flags), &span, &source("payments"), 0);
            let fired = fired.as_ref().map(|(class, cause)| (*class, cause.error.as_str()));
            assert_eq!(fired, label.map(|label| (Class::Error, label)), "case {place}");
        }
    }
}

#[test]
fn a_health_probe_is_slow_only_if_it_also_takes_a_tenth_of_a_second() {
    let text = |key, value: &str| attribute(9, key, (1, Bytes(value.as_bytes())));
    for (name, extra, is_probe) in [
        ("GET /healthz", Vec::new(), true),
        ("GET /actuator/health/liveness", Vec::new(), true),
        ("grpc.health.v1.Health/Check", Vec::new(), true),
        ("GET", text("url.path", "/readyz"), true),
        ("GET /", text("user_agent.original", "kube-probe/1.33"), true),
        ("ingress", text("user_agent", "kube-probe/1.33"), true),
        ("ingress", text("http.url", "http://10.4.0.7:8080/healthz?verbose=1"), true),
        ("ingress", text("http.url", "http://10.4.0.7:15020/app-health/rates/readyz"), true),
        ("/", text("http.target", "/ready?full=1"), true),
        ("ingress", text("http.url", "http://health"), false),
        ("ingress", text("http.url", "http://shop/quote?next=/healthz"), false),
        ("GET /orders/{id}/ready", Vec::new(), false),
        ("GET /health/claims", Vec::new(), false),
    ] {
        let mut judge = Judge::new(KEY);
        let fires = |judge: &mut Judge, duration_ns| {
            judge
                .span(&header(1, REQUEST), &[span(name, duration_ns), extra.clone()].concat(), &source("s"), 0)
                .map(|(_, cause)| cause.threshold_ns)
        };
        fires(&mut judge, 100_000);
        judge.set_thresholds(
            vec![Threshold { service: "s".into(), operation: KEY.operation(name), slow_ns: 200_000, is_own: true }],
            0,
        );
        assert_eq!(
            [fires(&mut judge, 300_000), fires(&mut judge, 100_000_000)],
            [!is_probe, true].map(|fires| fires.then_some(Some(200_000))),
            "{name}"
        );
    }
}

#[test]
fn a_sampled_request_that_is_also_slow_has_its_threshold() {
    let mut judge = Judge::new(KEY);
    judge.set_rules(Rules::parse("[[rule]]\nname = 'all'\nsample = 1.0").unwrap());
    let fires = |judge: &mut Judge, duration_ns| {
        let (_, cause) = judge.span(&header(1, REQUEST), &span("quote", duration_ns), &source("s"), 0).unwrap();
        (cause.rule, cause.threshold_ns)
    };
    fires(&mut judge, 100_000);
    let threshold =
        Threshold { service: "s".into(), operation: KEY.operation("quote"), slow_ns: 200_000, is_own: true };
    judge.set_thresholds(vec![threshold], 0);
    assert_eq!(
        [100_000, 900_000].map(|ns| fires(&mut judge, ns)),
        [("all".into(), None), ("all".into(), Some(200_000))]
    );
}

#[test]
fn services_that_are_gone_make_room_for_new_ones() {
    let mut judge = Judge::new(KEY);
    for job in 0..3_000 {
        let service = format!("job-{job}");
        judge.span(&header(1, REQUEST), &span("run", 5), &source(&service), 0);
        judge.set_thresholds(
            vec![Threshold { service: service.into(), operation: KEY.operation("run"), slow_ns: 9, is_own: true }],
            0,
        );
    }
    judge.timings.take_sketches(0);
    let mut reported = Vec::new();
    for now_ms in [600_000, 601_000] {
        judge.span(&header(1, REQUEST), &span("run", 5), &source("new"), now_ms);
        if judge.timings.has_samples() {
            reported.extend(judge.timings.take_sketches(now_ms).into_iter().map(|sketch| sketch.service));
        }
    }
    assert_eq!(reported, ["new"]);
}

#[test]
fn each_sample_rule_fires_on_its_own_conditions() {
    let throttled = |value| [span("GET /", 5), attribute(9, "http.response.status_code", value)].concat();
    let cases = [
        ("rates", VISIT, span("POST /quote/v2", 250_000_000), Some((Class::Slow, "slow quote"))),
        ("rates", VISIT, span("POST /quote/v2", 249_999_999), None),
        ("rates", INNER, span("POST /quote/v2", 250_000_000), None),
        ("rates", flag::TOP, span("POST /quote/v2", 250_000_000), None),
        ("labels", VISIT, span("POST /quote/v2", 250_000_000), None),
        ("labels", VISIT, throttled((3, Varint(429))), Some((Class::Error, "throttled in Europe"))),
        ("labels", VISIT, throttled((1, Bytes(b"429"))), Some((Class::Error, "throttled in Europe"))),
        ("labels", VISIT, throttled((3, Varint(200))), None),
        ("payments", INNER | flag::FAILED, span("charge", 5), Some((Class::Error, "inner payment error"))),
        ("payments", INNER, span("charge", 5), None),
        ("labels", REQUEST | flag::FAILED, span("GET /healthz", 5), None),
        ("labels", REQUEST | flag::FAILED, span("GET /", 5), Some((Class::Error, "failed"))),
    ];
    for (place, (service, flags, span, expected)) in cases.into_iter().enumerate() {
        let source = Source { resource: attribute(1, "cloud.region", (1, Bytes(b"eu-west"))), ..source(service) };
        let fired = judge(SAMPLE).span(&header(1, flags), &span, &source, 0);
        assert_eq!(fired.as_ref().map(|(class, cause)| (*class, cause.rule.as_str())), expected, "case {place}");
    }
}

#[test]
fn an_sdks_own_triggers_can_be_turned_off_one_by_one() {
    let judge = judge("[[ignore]]\noperation = 'GET /poll'\ntriggers = ['cancelled']");
    let ignores =
        |rule: &str| judge.ignores(&Cause { rule: rule.into(), operation: "GET /poll".into(), ..Cause::default() });
    assert_eq!(["cancelled", "failed", "explicit"].map(ignores), [true, false, false]);
}

#[test]
fn a_thousand_inner_errors_of_one_trace_fire_once() {
    let mut judge = judge(SAMPLE);
    let mut fires = |trace| judge.span(&header(trace, INNER | flag::FAILED), &span("x", 5), &source("payments"), 0);
    assert_eq!([1, 2].repeat(1000).into_iter().filter_map(&mut fires).count(), 2);
}

#[test]
fn every_host_samples_the_same_traces_even_with_sequential_ids() {
    let sampled = || {
        let mut judge = judge("[[rule]]\nname = 'baseline'\nsample = 0.01");
        let fires = |&trace: &u128| judge.span(&header(trace, VISIT), &span("x", 5), &source("s"), 0).is_some();
        (1..100_000).filter(fires).collect::<Vec<_>>()
    };
    assert!((900..1100).contains(&sampled().len()));
    assert_eq!(sampled(), sampled());
}

#[test]
fn a_dotted_key_needs_no_quotes_and_an_array_matches_by_element() {
    let array = message(&[(1, Bytes(&message(&[(1, Bytes(b"gold"))])))]);
    let span = attribute(9, "customer.tiers", (5, Bytes(&array)));
    let mut judge = judge("\u{feff}[[rule]]\r\nname = 'gold'\r\nattributes.customer.tiers = 'gold'\r\n");
    assert!(judge.span(&header(1, VISIT), &span, &source("s"), 0).is_some());
}

#[test]
fn a_bad_file_is_refused_with_its_line_and_cause() {
    for (text, expected) in [
        ("\n", ["empty", "write a comment"]),
        ("[[rules]]\nname = 'a'", ["line 1", "unknown field `rules`"]),
        ("[[rule]]\nname = 'a'\nmin_duration = 250", ["line 3", "like \"250ms\""]),
        ("[[rule]]\nname = 'a'\nmin_duration = '250'", ["line 3", "like \"250ms\""]),
        ("[[rule]]\nname = 'a'\nsample = 5", ["line 3", "from 0 to 1"]),
        ("[[rule]]\nname = 'a'\nsample = nan", ["line 3", "from 0 to 1"]),
        ("[[rule]]\nname = 'a'\nclass = 'manual'", ["line 3", "`slow`, `error`, `baseline`"]),
        ("[[rule]]\nname = 'a'\nattributes = { a = [1] }", ["line 3", "one string, number or boolean"]),
        ("\n[[rule]]\nname = 'a'", ["line 2", "has no condition"]),
        ("[[rule]]\nname = 'a'\nsample = 1\n[[rule]]\nname = 'a'\nsample = 1", ["line 4", "earlier rule"]),
        ("[[rule]]\nname = 'a'\nsample = 1\nredact = ['secret']", ["line 4", "unknown field `redact`"]),
    ] {
        let error = Rules::parse(text).unwrap_err().to_string();
        assert!(expected.iter().all(|part| error.contains(part)), "{error}");
    }
}

#[test]
fn a_failure_is_labelled_without_ids_or_redacted_values() {
    assert_eq!(backtrail_rules::failure_label(b"HTTP 503"), "HTTP 503");
    let exception = message(&[(11, Bytes(&attribute(3, "exception.type", (1, Bytes(b"KeyError")))))]);
    for (rules, extra, expected) in [
        ("# none", exception.clone(), "KeyError"),
        ("redact = ['exception.type']", exception.clone(), "parcel of not found"),
        ("redact = ['exception.*']", exception, ""),
        ("# none", attribute(9, "http.response.status_code", (3, Varint(503))), "HTTP 503"),
    ] {
        let span = [extra, failure("parcel 8812 of a@b.example not found: Jo Smith")].concat();
        assert_eq!(judge(rules).cause("failed", &span, &source("s")).error, expected);
    }
}

/// A span with `value` in each place that can hold an attribute.
fn span_holding(value: &[u8]) -> Vec<u8> {
    let hidden = |number| attribute(number, "User.Email", (1, Bytes(value)));
    let map_in_array = message(&[(1, Bytes(&message(&[(6, Bytes(&hidden(1)))])))]);
    let parts = [
        span("user.email", 5),
        hidden(9),
        attribute(9, "kept", (1, Bytes(b"user.email"))),
        attribute(9, "nested", (5, Bytes(&map_in_array))),
        attribute(9, "http.request.header.cookie", (1, Bytes(value))),
        message(&[(11, Bytes(&hidden(3))), (13, Bytes(&hidden(4)))]),
        failure("kept"),
    ];
    parts.concat()
}

#[test]
fn redaction_replaces_each_named_value_and_nothing_else() {
    let (judge, mut end, mut out) = (judge(SAMPLE), Vec::new(), Vec::new());
    Record { header: header(1, 0), body: Body::End { records: 1 } }.append_to(&mut end);
    let records = |value: &[u8]| [record_of(&span_holding(value)), end.clone()].concat();
    judge.redactor().records(&records(b"jo@example.com"), &mut out);
    assert_eq!(out, records(b"[redacted]"));

    let source = |value: &[u8]| {
        let [resource, scope] = [1, 3].map(|number| attribute(number, "user.email", (1, Bytes(value))));
        Source { resource, scope, ..source("s") }
    };
    assert_eq!(judge.redactor().source(&source(b"jo@example.com")), source(b"[redacted]"));
}

#[test]
fn redaction_holds_for_deep_and_for_full_size_spans() {
    let secret = |number| attribute(number, "user.email", (1, Bytes(b"jo@")));
    let deep = (0..500).fold(secret(1), |inner, _| attribute(1, "map", (6, Bytes(&inner))));
    let name = vec![b'x'; record::MAX_LEN - record::HEADER_LEN - secret(9).len() - 5];
    for span in [attribute(9, "map", (6, Bytes(&deep))), [message(&[(5, Bytes(&name))]), secret(9)].concat()] {
        let mut out = Vec::new();
        judge(SAMPLE).redactor().records(&record_of(&span), &mut out);
        assert_eq!(Record::parse(&out).unwrap().1, out.len());
        assert!(!out.windows(3).any(|bytes| bytes == b"jo@"));
    }
}

#[test]
fn mutated_files_and_spans_never_panic() {
    let mut rng = SmallRng::seed_from_u64(1);
    let mut mutate = |bytes: &[u8]| {
        let mut bytes = bytes.to_vec();
        for _ in 0..rng.random_range(1..4) {
            let place = rng.random_range(0..bytes.len());
            bytes[place] = rng.random();
        }
        bytes
    };
    let (mut judge, whole) = (judge(SAMPLE), span_holding(b"secret"));
    for trace in 1..20_000 {
        if let Err(error) = Rules::parse(&String::from_utf8_lossy(&mutate(SAMPLE.as_bytes()))) {
            assert!(error.to_string().contains("line"));
        }
        let (span, mut out) = (mutate(&whole), Vec::new());
        judge.span(&header(trace, REQUEST | flag::FAILED), &span, &source("payments"), 0);
        judge.redactor().records(&record_of(&span), &mut out);
        assert_eq!(Record::parse(&out).unwrap().1, out.len());
    }
}

#[test]
fn a_rule_names_a_service_with_its_namespace_or_without_and_a_namespace_can_be_hidden() {
    let fires = |pattern: &str| {
        let mut judge = judge(&format!("[[rule]]\nname = 'any'\nservice = '{pattern}'"));
        ["rates/api", "reports/api"]
            .map(|it| judge.span(&header(1, REQUEST), &span("run", 1), &source(it), 0).is_some())
    };
    assert_eq!(["api", "rates/api", "rates"].map(fires), [[true, true], [true, false], [false, false]]);
    let shown = judge("redact = ['service.namespace']").cause("any", b"", &source("rates/api")).service;
    assert!(shown.starts_with("redacted~") && shown.ends_with("/api"), "{shown}");
}

#[test]
fn a_push_endpoint_is_declared_by_its_services_name_with_its_namespace_or_without() {
    let request = [span("POST /events", 1), message(&[(4, Value::Bytes(&[9; 8]))])].concat();
    let declares = |pattern: &str| {
        let judge = judge(&format!("[[push]]\nservice = '{pattern}'"));
        ["rates/api", "example.com/freight/rates/eu/api"].map(|service| judge.is_delivery(service, &request))
    };
    assert_eq!(["api", "rates/api", "rates"].map(declares), [[true, true], [true, false], [false, false]]);
}

#[test]
fn a_lone_byte_order_mark_or_an_overflowing_duration_is_a_mistake() {
    assert!(Rules::parse("\u{feff}\r\n").unwrap_err().to_string().contains("is empty"));
    let overflowing = "[[rule]]\nname = 'never'\nmin_duration = '18446744073709551615s 1000ms'";
    assert!(Rules::parse(overflowing).unwrap_err().to_string().contains("line 3"));
}

/// The rules that these inner spans of one trace fire, each at its time. A span's name picks its rule.
fn inner_spans_fire(spans: &[(&str, u64)]) -> Vec<String> {
    let rule =
        |(name, class)| format!("[[rule]]\nname = '{name}'\noperation = '{name}'\nspans = 'any'\nclass = '{class}'\n");
    let mut judge = judge(&[("declined", "error"), ("fraud", "error"), ("vip", "slow")].map(rule).concat());
    let fired =
        spans.iter().filter_map(|&(name, at_ms)| judge.span(&header(1, INNER), &span(name, 5), &source("pay"), at_ms));
    fired.map(|(_, cause)| cause.rule.to_string()).collect()
}

#[test]
fn an_inner_span_of_a_redelivery_fires_its_rule_again() {
    assert_eq!(inner_spans_fire(&[0, 10, 95_000, 95_010].map(|at_ms| ("declined", at_ms))), ["declined"; 2]);
}

#[test]
fn a_job_whose_inner_spans_keep_meeting_a_rule_leaves_room_for_other_triggers() {
    assert_eq!(inner_spans_fire(&Vec::from_iter((0..45).map(|second| ("declined", second * 1000)))).len(), 2);
}

#[test]
fn each_rule_that_inner_spans_meet_fires_once() {
    let rules = ["declined", "fraud", "vip"];
    assert_eq!(inner_spans_fire(&rules.map(|name| (name, 0)).repeat(1000)), rules);
}

#[test]
fn a_response_that_ended_early_fires_by_the_side_that_was_seen_to_end_it() {
    let fired = |rules: &str, flags: u8, side: &str, rest: Vec<u8>| {
        let span = [span("pay", 5), attribute(9, "backtrail.ended_by", (1, Bytes(side.as_bytes()))), rest].concat();
        let (class, cause) = judge(rules).span(&header(1, flags), &span, &source("payments"), 0)?;
        Some((class, cause.rule.to_string(), cause.is_undecided))
    };
    let cancelled = REQUEST | flag::CANCELLED;
    let failed = Some((Class::Error, "failed".into(), false));
    let aborted = Some((Class::Error, "aborted".into(), true));
    assert_eq!(fired("# none", REQUEST, "server", vec![]), failed);
    assert_eq!(fired("# none", REQUEST, "client", vec![]), None);
    assert_eq!(fired("# none", cancelled, "client", vec![]), Some((Class::Slow, "cancelled".into(), false)));
    assert_eq!(fired("# none", cancelled, "unknown", vec![]), aborted);
    assert_eq!(fired("# none", cancelled, "a later release's word", vec![]), aborted);
    assert_eq!(fired("# none", cancelled, "unknown", failure("")), failed);
    assert_eq!(fired("# none", VISIT, "unknown", vec![]), None, "an inner visit fires nothing");
    assert_eq!(fired("# none", REQUEST, "unknown", vec![]), None, "the Rust SDK has fired for it");
    assert_eq!(fired("[[rule]]\nname = 'all'\nsample = 1.0", cancelled, "unknown", vec![]), aborted);
    assert_eq!(fired("[[ignore]]\ntriggers = ['aborted']", cancelled, "unknown", vec![]), None);
}

fn with_fleets(own: &str, fleets: &str) -> Judge {
    let mut judge = Judge::new(KEY);
    judge.set_rules(Rules::parse(own).unwrap().with_fleets(&Rules::parse_fleets(fleets).unwrap()));
    judge
}

fn request_with(name: &str, key: &str, value: &str) -> Vec<u8> {
    [span(name, 5), attribute(9, key, (1, Bytes(value.as_bytes())))].concat()
}

#[test]
fn a_rule_of_the_fleet_cannot_probe_what_the_hosts_own_rules_hide() {
    let guesses = [
        ("attributes = {card = '41*'}", request_with("pay", "card", "4111"), false),
        ("operation = 'pay 41*'", request_with("pay 4111", "card", "4111"), false),
        ("attributes = {'url.full' = '*=41*'}", request_with("pay", "url.full", "http://a/?card=4111"), false),
        ("attributes = {'url.full' = '*=41*'}", request_with("pay", "url.full", "http://a/?till=4111"), true),
        ("attributes = {email = 'a*'}", request_with("pay", "email", "ada"), true),
    ];
    for (condition, request, is_shown) in guesses {
        let rule = format!("[[rule]]\nname = 'guess'\n{condition}");
        let fires = |mut judge: Judge| judge.span(&header(1, REQUEST), &request, &source("till"), 0).is_some();
        assert_eq!(
            fires(with_fleets("redact = ['card']", &format!("redact = ['email']\n{rule}"))),
            is_shown,
            "{condition}"
        );
        assert!(fires(with_fleets(&format!("redact = ['card']\n{rule}"), "# None")), "{condition}");
    }
}

#[test]
fn a_name_leaves_only_if_both_the_host_and_the_fleet_allow_it() {
    let shown = |own, fleets| {
        let judge = with_fleets(own, fleets);
        ["GET /a", "GET /b", "pay", "refund"]
            .map(|name| *judge.redactor().name(name.as_bytes(), &span(name, 5)) == *name.as_bytes())
    };
    let [wide, narrow] = ["allow_names = ['GET *', 'pay']", "allow_names = ['GET /a*', 'refund']"];
    assert_eq!([shown(wide, narrow), shown(narrow, wide)], [[true, false, false, false]; 2]);
    assert_eq!([shown(wide, "# None"), shown("# None", wide)], [[true, true, true, false]; 2]);
}

#[test]
fn a_change_says_what_it_reveals_and_which_tables_match_no_service() {
    let parse = |text| Rules::parse_fleets(text).unwrap();
    let former = parse("redact = ['user.*', 'Card']\nallow_names = ['GET *']");
    assert!(parse("redact = ['u*', 'card']\nallow_names = ['GET /a']").reveals(&former).is_empty());
    assert_eq!(
        parse("redact = ['user.email', 'card']\nallow_names = ['*']").reveals(&former),
        [r#"the key "user.*""#, r#"the name "*""#]
    );
    let tables = "[[rule]]\nname = 'a'\nservice = 'rates'\n[[ignore]]\nservice = 'ratse'\ntriggers = []\n[[push]]";
    assert_eq!(parse(tables).unmatched(&["shop/rates"]), [r#"an [[ignore]] has service = "ratse""#]);
}

#[test]
fn an_ignore_with_attributes_turns_triggers_off_only_for_the_requests_that_have_them() {
    let ignore = "[[ignore]]\nattributes = {user_agent.original = 'probe/*'}\ntriggers = ";
    let mut judge = judge(&format!("{ignore}['failed']"));
    for (agent, fires) in [("probe/1", false), ("curl", true)] {
        let request = [request_with("GET", "user_agent.original", agent), failure("")].concat();
        assert_eq!(judge.span(&header(1, REQUEST | flag::FAILED), &request, &source("web"), 0).is_some(), fires);
    }
    assert!(Rules::parse(&format!("{ignore}['still_open']")).unwrap_err().to_string().starts_with("line 1: "));
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: the fleet's pattern has matched a hidden value")]
fn known_issue_the_fleets_operation_patterns_match_no_name_that_repeats_a_hidden_value() {
    let mut judge = with_fleets("redact = ['card']", "[[ignore]]\noperation = 'pay 41*'\ntriggers = ['failed']");
    let request = [request_with("pay 4111", "card", "4111"), failure("declined")].concat();
    let fired = judge.span(&header(1, REQUEST), &request, &source("till"), 0);
    assert!(fired.is_some(), "KNOWN ISSUE: the fleet's pattern has matched a hidden value");
}
