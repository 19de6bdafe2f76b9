//! What a link carries where rules redact.

use backtrail_model::proto::{Value, write_field};
use backtrail_model::record::flag;
use backtrail_wire::frame::Codec;
use backtrail_wire::uplink::{self, Sender};

use super::*;

pub(super) const MARKER: &[u8] = b"xqzmarker";
pub(super) const REQUEST: u8 = flag::AUTOMATIC | flag::ENTRY | flag::TOP;

/// `bytes` as the field that `path` leads to, outermost number first.
pub fn wrap(path: &[u32], bytes: &[u8]) -> Vec<u8> {
    path.iter().rev().fold(bytes.to_vec(), |inner, &number| {
        let mut outer = Vec::new();
        write_field(&mut outer, number, Value::Bytes(&inner));
        outer
    })
}

pub fn pair(path: &[u32], key: &str, value: &[u8]) -> Vec<u8> {
    wrap(path, &[wrap(&[1], key.as_bytes()), wrap(&[2], value)].concat())
}

/// A client span that lasts a nanosecond, and has failed with this message.
pub(super) fn failed_span(attributes: &[u8], message: &[u8]) -> Vec<u8> {
    let mut span = wrap(&[2], &[7; 8]);
    for (number, value) in [(6, Value::Varint(3)), (7, Value::Fixed64(1)), (8, Value::Fixed64(2))] {
        write_field(&mut span, number, value);
    }
    [&span, attributes, &wrap(&[15], &[&wrap(&[2], message)[..], &[0x18, 2]].concat())].concat()
}

/// All that the links would carry, before compression.
pub(super) fn traffic(rig: &mut Rig) -> Vec<u8> {
    let mut messages = rig.sent.drain(..).map(|(_, message)| message).collect();
    let (mut codec, mut frames, mut plain) = (Codec::default(), Vec::new(), Vec::new());
    Sender::default().encode(&mut codec, &mut uplink::Shared::default(), &mut messages, &mut frames);
    let read = uplink::receive(&mut codec, &frames, |received| backtrail_model::plain::append(&received, &mut plain));
    assert_eq!(read.unwrap(), frames.len());
    plain
}

#[test]
fn a_redacted_value_is_in_no_byte_that_a_link_carries() {
    let text = wrap(&[1], MARKER);
    let resource = pair(&[1], "service.name", &text);
    let named = Source { resource, ..source(str::from_utf8(MARKER).unwrap()) };
    let plain = |attributes: Vec<u8>| (source("rates"), failed_span(&attributes, b""), Vec::new());
    let call = |dialled, service| {
        let call = record(1, 1, 0, Body::Call { span: 1, number: 1, dialled, service });
        (source("rates"), failed_span(&[], b""), call)
    };
    let cases = [
        ("user.email", plain(pair(&[9], "user", &pair(&[6, 1], "email", &text)))),
        ("user.email", plain(pair(&[11, 3], "all", &pair(&[5, 1, 6, 1], "User", &pair(&[6, 1], "email", &text))))),
        ("клиент.*", plain(pair(&[13, 4], "Клиент.имя", &text))),
        ("server.address", plain(pair(&[9], "server.address", &text))),
        ("error.type", plain(pair(&[9], "error.type", &text))),
        ("user.name", (source("rates"), failed_span(&pair(&[9], "user.name", &text), MARKER), Vec::new())),
        ("exception.*", (source("rates"), failed_span(&[], MARKER), Vec::new())),
        ("otel.status_description", (source("rates"), failed_span(&[], MARKER), Vec::new())),
        ("server.address", call(MARKER, b"")),
        ("url.full", call(MARKER, b"")),
        ("peer.service", call(b"", MARKER)),
        ("service.name", (named, failed_span(&[], b""), Vec::new())),
    ];
    for (key, (source, span, other)) in cases {
        for (rule, is_sent) in [("other", true), (key, false)] {
            let mut rig = Rig::new(MIN_POOL_BYTES);
            rig.agent.set_rules(Rules::parse(&format!("redact = [{rule:?}]")).unwrap());
            // The agent judges the first request, the Rust SDK has fired for the second, and the third's process dies.
            let spans =
                [(1, 0), (2, flag::FIRED)].map(|(trace, fired)| record(trace, 1, REQUEST | fired, Body::Span(&span)));
            let records = [spans.concat(), other.clone(), begin(3, 1, REQUEST)].concat();
            let error = Text::from_utf8_lossy(backtrail_model::proto::SpanHead::scan(&span).status_message);
            let cause = Cause { rule: "failed".into(), service: source.service.clone(), error, ..Cause::default() };
            let triggers = &[Fired { cause, ..fired(2, Class::Error) }];
            let sources = std::slice::from_ref(&source);
            rig.agent
                .ingest(rig.now, &Batch { sources, records: &records, triggers, closed: true, ..Batch::new(PROCESS) });
            (1..=3).for_each(|trace| rig.ask(0, trace, Class::Error));
            rig.wait(2_000);
            assert_eq!(traffic(&mut rig).windows(MARKER.len()).any(|bytes| bytes == MARKER), is_sent, "{key} {rule}");
        }
    }
}

#[test]
fn a_trigger_of_the_rust_sdk_takes_its_label_from_its_span() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    let span = failed_span(&pair(&[9], "http.response.status_code", &wrap(&[1], b"502")), b"upstream failed");
    rig.record(&[record(1, 1, REQUEST | flag::FAILED | flag::FIRED, Body::Span(&span))]);
    let cause = Cause { rule: "failed".into(), error: "upstream failed".into(), ..Cause::default() };
    rig.ingest(Batch { triggers: &[Fired { cause, ..fired(1, Class::Error) }], ..Batch::new(PROCESS) });
    let [(_, Offer { reason: OfferReason::Fired { cause, .. }, .. })] = &rig.offers()[..] else { panic!() };
    assert_eq!(cause.error, "HTTP 502");
}

/// Whether the marker leaves under this rule, from a visit with this name. With `attributes` its span has ended.
fn leaves_in_a_name(rule: Option<&str>, name: &[u8], attributes: Option<&[u8]>, flags: u8) -> bool {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.agent.set_rules(Rules::parse(&format!("redact = {:?}", rule.as_slice())).unwrap());
    let begin = Body::Begin { start_unix_ns: 1, parent_span: 0, start_boot_ms: 0, trail: b"", operation: name };
    let mut records = record(1, 1, flag::AUTOMATIC | flag::ENTRY, begin);
    if let Some(attributes) = attributes {
        let span = failed_span(&[&wrap(&[5], name), attributes].concat(), b"");
        records.extend(record(1, 1, REQUEST | flags, Body::Span(&span)));
        records.extend(record(1, 1, 0, Body::End { records: 1 }));
    }
    let cause = Cause { rule: "failed".into(), operation: Text::from_utf8_lossy(name), ..Cause::default() };
    let triggers = Vec::from_iter((flags & flag::FIRED != 0).then(|| Fired { cause, ..fired(1, Class::Error) }));
    let sources = &[source("rates")];
    rig.agent.ingest(
        rig.now,
        &Batch { sources, records: &records, triggers: &triggers, closed: true, ..Batch::new(PROCESS) },
    );
    rig.ask(0, 1, Class::Error);
    rig.wait(2_000);
    traffic(&mut rig).windows(MARKER.len()).any(|bytes| bytes == MARKER)
}

#[test]
fn a_redacted_value_does_not_leave_in_a_name() {
    let (name, path) = ([b"GET /", MARKER].concat(), [b"/", MARKER].concat());
    let user = pair(&[9], "user.name", &wrap(&[1], MARKER));
    let event = wrap(&[11], &[wrap(&[2], &name), pair(&[3], "user.name", &wrap(&[1], MARKER))].concat());
    for (key, name, attributes, flags) in [
        ("user.name", &name[..], Some(&user[..]), 0),
        ("user.name", &name, Some(&user), flag::FIRED),
        ("user.name", b"quote", Some(&event), 0),
        ("url.path", &name, Some(&pair(&[9], "url.path", &wrap(&[1], &path))), 0),
        ("url.path", &name, None, 0),
        ("url.full", &[b"GET http://rates/", MARKER].concat(), None, 0),
    ] {
        let controls = [None, attributes.and(Some("other"))];
        assert!(controls.into_iter().all(|rule| leaves_in_a_name(rule, name, attributes, flags)), "{key}");
        assert!(!leaves_in_a_name(Some(key), name, attributes, flags), "{key}");
    }
}

#[test]
fn a_name_keeps_a_path_that_is_its_route() {
    let path = wrap(&[1], b"/quote");
    let span = [wrap(&[5], b"GET /quote"), pair(&[9], "url.path", &path), pair(&[9], "http.route", &path)].concat();
    let is_kept = |keys: &[&str]| {
        let redactor = backtrail_rules::Redactor::from(Vec::from_iter(keys.iter().map(|&key| String::from(key))));
        *redactor.name(b"GET /quote", &span) == *b"GET /quote"
    };
    assert_eq!([is_kept(&["url.*"]), is_kept(&["url.*", "http.*"])], [true, false]);
}

#[test]
fn a_span_is_the_same_one_whether_or_not_its_names_are_redacted() {
    use backtrail_model::identity::{DistinctSpans, Identifier};
    let user = pair(&[9], "user.name", &wrap(&[1], MARKER));
    let mut distinct = DistinctSpans::default();
    let mut is_new = |rule: &str, name: &[u8]| {
        let (span, mut out) =
            (failed_span(&[wrap(&[5], name), wrap(&[11, 2], MARKER), user.clone()].concat(), b""), vec![]);
        backtrail_rules::Redactor::from(vec![rule.into()]).records(&record(1, 1, 0, Body::Span(&span)), &mut out);
        distinct.insert(Identifier::default().identify(&out[backtrail_model::record::HEADER_LEN..]))
    };
    assert_eq!([is_new("other", MARKER), is_new("user.name", MARKER), is_new("other", b"other")], [true, false, true]);
}

#[test]
fn a_redacted_value_does_not_leave_in_the_name_of_an_unfinished_span() {
    assert!(!leaves_in_a_name(Some("user.name"), MARKER, None, 0));
}

fn hiding_user_names() -> (Rig, Vec<u8>) {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.agent.set_rules(Rules::parse("redact = ['user.name']").unwrap());
    (rig, pair(&[9], "user.name", &wrap(&[1], MARKER)))
}

fn has_marker(rig: &mut Rig) -> bool {
    traffic(rig).windows(MARKER.len()).any(|bytes| bytes == MARKER)
}

#[test]
fn an_unfinished_visit_keeps_a_name_that_a_finished_one_has_shown_to_be_plain() {
    let (mut rig, user) = hiding_user_names();
    let names = [b"GET /quote".to_vec(), [b"GET /", MARKER].concat(), b"GET".to_vec()];
    for name in &names[..2] {
        rig.record(&[record(9, 1, flag::TOP, Body::Span(&[wrap(&[5], name), user.clone()].concat()))]);
    }
    for (trace, operation) in (1..).zip(&names) {
        let begin = Body::Begin { start_unix_ns: 1, parent_span: 0, start_boot_ms: 0, trail: b"", operation };
        rig.record(&[record(trace, 1, flag::AUTOMATIC, begin)]);
    }
    rig.ingest(Batch { closed: true, ..Batch::new(PROCESS) });
    let operation = |(_, offer): (usize, Offer)| match offer.reason {
        OfferReason::Fired { cause, .. } => cause.operation.split('~').next().map(String::from),
        _ => None,
    };
    let mut operations = Vec::from_iter(rig.offers().into_iter().filter_map(operation));
    operations.sort();
    assert_eq!(operations, ["GET", "GET /quote", "GET redacted"]);
}

#[test]
fn a_redacted_value_does_not_leave_in_another_span_of_its_trace() {
    let text = [b"mail to ", MARKER].concat();
    let repeats =
        [wrap(&[5], &text), wrap(&[11, 2], &text), failed_span(&[], &text), failed_span(&wrap(&[5], &text), b"")];
    for (repeat, is_hidden) in repeats.iter().flat_map(|repeat| [(repeat, true), (repeat, false)]) {
        let (mut rig, user) = hiding_user_names();
        let parent = if is_hidden { &user[..] } else { b"" };
        rig.record(&[record(1, 1, 0, Body::Span(repeat))]);
        rig.wait(2_000);
        rig.record(&[record(1, 1, flag::TOP, Body::Span(parent))]);
        rig.ask(0, 1, Class::Error);
        assert_eq!(has_marker(&mut rig), !is_hidden);
        rig.record(&[record(1, 2, 0, Body::Span(repeat))]);
        rig.wait(100);
        assert_eq!(has_marker(&mut rig), !is_hidden, "in a later piece");
    }
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: a span that leaves")]
fn known_issue_a_name_does_not_repeat_a_redacted_value_of_a_span_that_has_yet_to_end() {
    let (mut rig, user) = hiding_user_names();
    rig.record(&[record(1, 1, 0, Body::Span(&wrap(&[5], MARKER)))]);
    rig.ask(0, 1, Class::Error);
    rig.record(&[record(1, 1, flag::TOP, Body::Span(&user))]);
    assert!(!has_marker(&mut rig), "KNOWN ISSUE: a span that leaves before a value is known can repeat it");
}

#[test]
fn strict_redaction_lets_no_message_and_only_routes_and_allowed_names_leave() {
    let name = wrap(&[5], &[b"GET ", MARKER].concat());
    let routed = [&name[..], &pair(&[9], "http.route", &wrap(&[1], MARKER))].concat();
    let stack = pair(&[11, 3], "exception.stacktrace", &wrap(&[1], MARKER));
    let spans = [name, wrap(&[11, 2], MARKER), wrap(&[15, 2], MARKER), stack, routed];
    let leaves = |rules: &str| {
        spans.each_ref().map(|span| {
            let mut rig = Rig::new(MIN_POOL_BYTES);
            rig.agent.set_rules(Rules::parse(rules).unwrap());
            rig.record(&[record(1, 1, flag::TOP | flag::ENTRY | flag::FAILED, Body::Span(span))]);
            rig.ask(0, 1, Class::Error);
            has_marker(&mut rig)
        })
    };
    assert_eq!(leaves("redact = ['user.name']"), [true; 5]);
    assert_eq!(leaves("allow_names = []"), [false, false, false, false, true]);
    assert_eq!(leaves("allow_names = ['GET *']"), [true, false, false, false, true]);
}

#[test]
fn a_hidden_path_does_not_leave_in_the_name_of_an_internal_span_that_lacks_it() {
    let span = [wrap(&[5], &[b"GET /", MARKER, b" http send"].concat()), vec![6 << 3, 1]].concat();
    let leaves = ["other", "url.path"].map(|rule| {
        let mut out = Vec::new();
        backtrail_rules::Redactor::from(vec![rule.into()]).records(&record(1, 1, 0, Body::Span(&span)), &mut out);
        out.windows(MARKER.len()).any(|bytes| bytes == MARKER)
    });
    assert_eq!(leaves, [true, false]);
}

#[test]
fn a_visible_route_stays_whole_and_a_hidden_path_goes_with_its_spaces() {
    let redactor = backtrail_rules::Redactor::from(vec!["role".into(), "url.path".into()]);
    let attributes = [("role", "admin"), ("http.route", "/admin/users")];
    let span = attributes.map(|(key, value)| pair(&[9], key, &wrap(&[1], value.as_bytes()))).concat();
    assert_eq!(*redactor.name(b"GET /admin/users", &span), *b"GET /admin/users");
    let name = b"GET /users/Ada Lovelace http send";
    let name = String::from_utf8(redactor.name(name, &wrap(&[5], name)).into()).unwrap();
    assert!(name.ends_with(" http send") && name.split(' ').count() == 4, "{name}");
}

#[test]
fn a_hidden_path_does_not_leave_in_another_form() {
    let text = |key, value: &str| pair(&[9], key, &wrap(&[1], value.as_bytes()));
    let leaves = |key: &str, span: &[u8], part: &str| {
        let mut out = Vec::new();
        backtrail_rules::Redactor::from(vec![key.into()]).records(&record(1, 1, 0, Body::Span(span)), &mut out);
        out.windows(part.len()).any(|bytes| bytes == part.as_bytes())
    };
    for (key, value, name, message) in [
        ("http.target", "/users/ada?tab=1", "GET /users/ada", ""),
        ("http.target", "/users/%61da", "GET /users/ada", ""),
        ("http.target", "/shop/users/ada", "GET /users/ada", ""),
        ("url.full", "https://shop/users/ada#top", "GET /users/ada", ""),
        ("url.full", "https://shop/users/%61da?tab=%", "GET", "no page at /users/ada"),
    ] {
        let span = failed_span(&[wrap(&[5], name.as_bytes()), text(key, value)].concat(), message.as_bytes());
        assert!(!leaves(key, &span, "ada"), "{value}");
    }
    let routed =
        [wrap(&[5], b"GET /users/{id} page"), text("http.route", "/users/{id}"), text("http.target", "/users/ada?a")];
    assert!(leaves("http.target", &failed_span(&routed.concat(), b""), "GET /users/{id} page"));
}

/// Whether the text, as a name and a status message, keeps `lovelace`: in the span that hides the value, and in another.
fn leaves_when_spelt(value: &str, spelling: &str) -> [bool; 2] {
    let (user, text) = (pair(&[9], "user.name", &wrap(&[1], value.as_bytes())), format!("mail to {spelling} now"));
    [true, false].map(|is_own| {
        let mut redactor = backtrail_rules::Redactor::from(vec!["user.name".into()]);
        let mut attributes = wrap(&[5], text.as_bytes());
        if is_own {
            attributes.extend(&user)
        } else {
            redactor.learn(&user)
        }
        let mut out = Vec::new();
        redactor.records(&record(1, 1, 0, Body::Span(&failed_span(&attributes, text.as_bytes()))), &mut out);
        let out = String::from_utf8_lossy(&out).to_lowercase();
        assert!(out.contains("mail to "), "{out}");
        out.contains("lovelace")
    })
}

#[test]
fn a_hidden_value_does_not_leave_in_another_spelling() {
    for spelling in ["ADA \"L\"@LOVELACE", "Ada+%22L%22%40lovelace", "Ada \\\"L\\\"@lovelace"] {
        assert_eq!(leaves_when_spelt("Ada \"L\"@lovelace", spelling), [false; 2], "{spelling}");
    }
    assert_eq!(leaves_when_spelt("Ada \"L\"@lovelace", "Ann lovelace"), [true; 2]);
}

#[test]
fn a_hidden_value_does_not_leave_however_often_it_is_escaped() {
    let cases = [
        ("ada@lovelace", "ada%2540lovelace"),
        ("ada@lovelace", "ada%25252540lovelace"),
        ("ada@lovelace", r"ada\u0040lovelace"),
        ("lovelace", "next%253D%252Fusers%252Flovelace"),
        ("lovelace", r"\u003clovelace\u003e"),
        ("lovelace", "user%5Cnlovelace"),
        ("ada@lovelace", "LIKE+%27%25ada%40lovelace%25%27"),
        ("ada\nlovelace", r"ada\nlovelace"),
        ("ada\nlovelace", r"ada\\nlovelace"),
        ("ada\nlovelace", "ada%5Cnlovelace"),
        ("adé lovelace", r"ad\\\\u00e9 lovelace"),
        ("adé lovelace", r"b'ad\xc3\xa9 lovelace'"),
        ("adé lovelace", r"ad\xe9 lovelace"),
        ("adé lovelace", r"ad\303\251 lovelace"),
        ("adé lovelace", r"ad\u{e9} lovelace"),
        ("a😀 lovelace", r"a\\ud83d\\ude00 lovelace"),
        ("a😀 lovelace", r"a\U0001f600 lovelace"),
        (r"corp\nancy.lovelace", r"corp\\\\nancy.lovelace"),
    ];
    let leaks = Vec::from_iter(cases.iter().filter(|(value, spelt)| leaves_when_spelt(value, spelt) != [false; 2]));
    assert!(leaks.is_empty(), "{leaks:?}");
}

#[test]
fn a_hidden_value_that_is_cut_short_does_not_leave_in_its_own_span() {
    let long = format!("lovelace {}", "and so on ".repeat(30));
    let leaves = |value: &str, text: &str| {
        let user = pair(&[9], "user.name", &wrap(&[1], value.as_bytes()));
        let (span, mut out) = (failed_span(&[wrap(&[5], text.as_bytes()), user].concat(), text.as_bytes()), Vec::new());
        backtrail_rules::Redactor::from(vec!["user.name".into()])
            .records(&record(1, 1, 0, Body::Span(&span)), &mut out);
        String::from_utf8_lossy(&out).to_lowercase().contains("lovel")
    };
    let cases = [
        ("ada@lovelace.example", "bad input 'ada@lovela...' at 1"),
        ("ada@lovelace.example", "bad input 'ADA%40lovela'... 10 more characters"),
        ("ada@lovelace.example", "bad input ada@lovela… at 1"),
        ("ada@lovelace.example", "bad input ada@lovela"),
        ("countess ada lovelace", "input_value='cou...a lovelace', input_type=str"),
        (&long, &format!("bad input '{}' at 1", &long[..200])),
        (&format!("ada {long}"), &format!("bad input ...{long} at 1")),
    ];
    let leaks = Vec::from_iter(cases.iter().filter(|(value, text)| leaves(value, text)));
    assert!(leaks.is_empty(), "{leaks:?}");
    assert!(leaves("SELECT lovelace.id FROM lovelace", "SELECT lovelace"));
    assert!(leaves("/lovelace/users/ada", "no /lovelace/orders, trying again..."));
}

/// Whether the marker leaves from a failed request that repeats it in its name and its status message, in a trace whose
/// first record is `before`. The request is judged by the agent, or by the Rust SDK.
fn leaves_from_a_request(source: Source, before: &[u8], flags: u8) -> [bool; 2] {
    let (mut rig, text) = (hiding_user_names().0, [b"mail to ", MARKER].concat());
    let span = failed_span(&wrap(&[5], &text), &text);
    let records = &[before, &record(1, 1, REQUEST | flags, Body::Span(&span))].concat();
    let cause = Cause { rule: "failed".into(), ..Cause::default() };
    let triggers = &Vec::from_iter((flags != 0).then(|| Fired { cause, ..fired(1, Class::Error) }));
    let sources = &[source];
    rig.agent.ingest(rig.now, &Batch { sources, records, triggers, ..Batch::new(PROCESS) });
    // Only a request that has succeeded is counted.
    let times = [&[0x39][..], &1_u64.to_le_bytes(), &[0x41], &9_u64.to_le_bytes()].concat();
    let success = record(2, 1, REQUEST, Body::Span(&[wrap(&[5], &text), times].concat()));
    rig.agent.ingest(rig.now, &Batch { sources, records: &success, ..Batch::new(PROCESS) });
    rig.ask(0, 1, Class::Error);
    rig.wait(2_000);
    assert!(rig.sent.iter().any(|(_, message)| matches!(message, ToCoordinator::Offer(_))));
    let sketches =
        Vec::from_iter(rig.sent.extract_if(.., |(_, message)| matches!(message, ToCoordinator::Sketches(_))));
    assert!(!sketches.is_empty());
    let is_in_trace = has_marker(&mut rig);
    rig.sent = sketches;
    [is_in_trace, has_marker(&mut rig)]
}

#[test]
fn a_redacted_value_of_a_resource_or_a_scope_does_not_leave_in_a_name_or_a_message() {
    let hidden = |number| pair(&[number], "user.name", &wrap(&[1], MARKER));
    for flags in [0, flag::FIRED] {
        assert_eq!(leaves_from_a_request(source("rates"), &[], flags), [true, false]);
        assert_eq!(leaves_from_a_request(Source { resource: hidden(1), ..source("rates") }, &[], flags), [false; 2]);
        assert_eq!(leaves_from_a_request(Source { scope: hidden(3), ..source("rates") }, &[], flags), [false; 2]);
    }
}

fn child_with_user_name() -> Vec<u8> {
    record(1, 1, 0, Body::Span(&hiding_user_names().1))
}

#[test]
fn a_redacted_value_of_another_span_does_not_leave_in_a_trigger() {
    for flags in [0, flag::FIRED] {
        assert!(!leaves_from_a_request(source("rates"), &child_with_user_name(), flags)[0]);
    }
}

#[test]
fn a_label_keeps_no_word_of_another_spans_redacted_value() {
    let long = format!("xqzmarker{}", " and more".repeat(20));
    let foreign = format!("xqzmarker 42 Elm Street {}", "ж".repeat(100));
    for value in ["xqzmarker, 12 Main Road", "xqzmarker:hunter", &long, &foreign] {
        let (message, user) = (
            format!("cannot ship to {}", value.replace('ж', "\\u0436")),
            pair(&[9], "user.name", &wrap(&[1], value.as_bytes())),
        );
        let span = failed_span(&[], message.as_bytes());
        // The agent fires, the Rust SDK fires for the span, or the application gives the message itself.
        for (flags, rule) in [(REQUEST, ""), (REQUEST | flag::FIRED, "failed"), (0, "explicit")] {
            for is_hidden in [true, false] {
                let mut rig = hiding_user_names().0;
                let child = record(1, 1, 0, Body::Span(if is_hidden { &user } else { b"" }));
                let records = &[child, record(1, 1, flags, Body::Span(&span))].concat();
                let error = if rule == "explicit" { message.as_str() } else { "" }.into();
                let cause = Cause { rule: rule.into(), error, ..Cause::default() };
                let triggers = &Vec::from_iter((!rule.is_empty()).then(|| Fired { cause, ..fired(1, Class::Error) }));
                rig.ingest(Batch { records, triggers, ..Batch::new(PROCESS) });
                assert_eq!(has_marker(&mut rig), !is_hidden, "{value} {rule}");
            }
        }
    }
}

#[test]
fn a_redacted_value_of_another_span_does_not_leave_with_a_duration() {
    let [_, is_in_sketch] = leaves_from_a_request(source("rates"), &child_with_user_name(), 0);
    assert!(!is_in_sketch, "durations leave under a name that repeats a child's redacted value");
}

#[test]
fn a_percent_sign_before_a_hidden_value_is_no_escape() {
    for (value, text) in [("ada@lovelace", "LIKE '%ada@lovelace%'"), ("lovelace%2540home", "/lovelace%40home")] {
        let mut redactor = backtrail_rules::Redactor::from(vec!["user.name".into()]);
        redactor.learn(&pair(&[9], "user.name", &wrap(&[1], value.as_bytes())));
        let mut out = Vec::new();
        let span = failed_span(&wrap(&[5], text.as_bytes()), text.as_bytes());
        redactor.records(&record(1, 1, 0, Body::Span(&span)), &mut out);
        assert!(!String::from_utf8_lossy(&out).contains("lovelace"), "{text}");
    }
}

#[test]
fn a_span_is_the_same_one_after_its_name_has_gained_a_second_alias() {
    use backtrail_model::identity::{DistinctSpans, Identifier};
    let (mut redactor, mut distinct) =
        (backtrail_rules::Redactor::from(vec!["user.name".into()]), DistinctSpans::default());
    let is_new = ["ada", "ann"].map(|name| {
        redactor.learn(&pair(&[9], "user.name", &wrap(&[1], name.as_bytes())));
        let mut out = Vec::new();
        redactor.records(&record(1, 1, 0, Body::Span(&failed_span(&wrap(&[5], b"ada to ann"), b""))), &mut out);
        distinct.insert(Identifier::default().identify(&out[backtrail_model::record::HEADER_LEN..]))
    });
    assert_eq!(is_new, [true, false]);
}

#[test]
fn a_span_is_spared_its_search_only_if_that_would_change_nothing() {
    let text = wrap(&[1], MARKER);
    let attributes = [
        Vec::new(),
        pair(&[9], "user.email", &text),
        pair(&[9], "User.EMAIL", &text),
        pair(&[11, 3], "user.email", &text),
        pair(&[13, 4], "user.email", &text),
        pair(&[9], "user", &pair(&[6, 1], "email", &text)),
        pair(&[11, 3], "all", &pair(&[5, 1, 6, 1], "user.email", &text)),
        wrap(&[9], &[wrap(&[2], &text), wrap(&[1], b"user.email")].concat()),
        wrap(&[11, 3], &[wrap(&[2], &text), wrap(&[1], b"user.email")].concat()),
        [wrap(&[5], b"GET /users/7 http://rates/7"), vec![6 << 3, 1]].concat(),
    ];
    let mut spared = 0;
    for span in attributes.map(|attributes| failed_span(&attributes, MARKER)) {
        let (mut learner, mut values) = (Learner::new(1 << 20), Vec::new());
        let number = (0..100).find_map(|_| learner.encode(&span, &mut values)).unwrap();
        for rule in ["other", "user.email", "*email", "user.*", "*l", "exception.*", "url.path", "url.full"] {
            let (redactor, mut out) = (backtrail_rules::Redactor::from(vec![rule.to_owned()]), Vec::new());
            learner.forget_marks();
            let name = crate::core::plain_spans::name_if_nothing_is_hidden(&learner, number, &values, &redactor);
            if name.is_some() && redactor.changes_only_by_key() {
                let original = record(1, 1, 0, Body::Span(&span));
                redactor.records(&original, &mut out);
                assert_eq!(out, original, "{rule}");
                spared += 1;
            }
        }
    }
    assert!(spared >= 10, "{spared}");
}

/// What the links carry of spans that recur, and so get a template, each with its number in place of `#`.
fn sent_under(rules: Option<&str>, key: &str, value: &str) -> String {
    let mut rig = Rig::new(1 << 20);
    rules.into_iter().for_each(|rules| rig.agent.set_rules(Rules::parse(rules).unwrap()));
    let spans = (1..100).map(|trace| {
        let value = value.replace('#', &trace.to_string()).into_bytes();
        let span = match key {
            "name" => failed_span(&wrap(&[5], &value), b""),
            "message" => failed_span(&[], &value),
            "quoted" => {
                let quoted =
                    pair(&[9], "exception.message", &wrap(&[1], &[b"url='", &value[..], b"', retried"].concat()));
                failed_span(&[wrap(&[5], b"check xqzmarker"), quoted].concat(), b"")
            }
            "event" => failed_span(&wrap(&[11, 2], &value), b""),
            "route" => failed_span(&[wrap(&[5], &value), pair(&[9], "http.route", &wrap(&[1], &value))].concat(), b""),
            _ => failed_span(&pair(&[9], key, &wrap(&[1], &value)), b""),
        };
        record(trace, 1, REQUEST, Body::Span(&span))
    });
    rig.record(&spans.collect::<Vec<_>>());
    (1..100).for_each(|trace| rig.ask(0, trace, Class::Error));
    String::from_utf8_lossy(&traffic(&mut rig)).into()
}

#[test]
fn credentials_stay_on_the_host_unless_the_rules_let_them_go() {
    for (key, value, kept) in [
        ("http.request.header.Authorization", "Bearer xqzmarker", "[redacted]"),
        ("db.password", "xqzmarker#", "[redacted]"),
        ("url.full", "https://rates/quote?to=oslo&access_token=xqzmarker", "?to=oslo&access_token=[redacted]"),
        ("url.full", "https://rates/#/quote?X-Amz-Signature=xqzmarker&to=oslo", "Signature=[redacted]&to=oslo"),
        ("url.query", "api_key=xqzmarker#", "api_key=[redacted]"),
        ("http.target", "/#?password=xqzmarker", "?password=[redacted]"),
        ("db.url", "postgres://shop:xqzmarker@db/parcels", "postgres://shop:[redacted]@db/parcels"),
        ("exception.message", "no answer from /quote?token=xqzmarker in time", "token=[redacted] in time"),
        ("db.url", "postgres://shop:a&xqzmarker@db", "shop:[redacted]@db"),
        ("broker_url", "amqp://a:first@one//;amqp://b:xqzmarker@two", "a:[redacted]@one//;amqp://b:[redacted]@two"),
        ("db.url", "jdbc:sqlserver://db;user=shop;password=xqzmarker;encrypt=true", "password=[redacted];encrypt=true"),
        ("exception.message", r#"{"url":"/?a=b\u0026token=xqzmarker\u0026c=d"}"#, r"token=[redacted]\u0026c=d"),
        ("url.query", "user%5Bpassword%5D=xqzmarker&user[token]=xqzmarker", "%5D=[redacted]&user[token]=[redacted]"),
        ("name", "GET /quote?token=xqzmarker", "GET /quote?token="),
        ("event", "calling https://rates/quote?token=xqzmarker", "calling https://rates/quote?token="),
        ("event", "dialled #, at amqp://shop:xqzmarker@queue", "amqp://shop:"),
        ("route", "/quote?token=xqzmarker", "/quote?token=[redacted]"),
        ("log.message", "calling https://rates/quote?token=xqzmarker", "?token=[redacted]"),
        ("quoted", "/quote?token=xqzmarker", "?token=[redacted]"),
        ("message", "cannot get /quote?token=xqzmarker", "[redacted]"),
        ("message", "no driver for jdbc:sqlserver://db;password=xqzmarker", "[redacted]"),
        ("event", "dialling jdbc:sqlserver://db;password=xqzmarker", "sqlserver://db;password="),
    ] {
        for rules in [None, Some("# Nothing"), Some("redact = []"), Some("redact = ['card']")] {
            let sent = sent_under(rules, key, value);
            assert!(!sent.contains("xqzmarker") && sent.contains(kept), "{key} = {value} under {rules:?}");
        }
        assert!(sent_under(Some("redact_credentials = false"), key, value).contains("xqzmarker"), "{key} = {value}");
    }
    assert!(sent_under(None, "route", "/reset?token={xqzmarker}").contains("{xqzmarker}"));
    assert!(sent_under(None, "db.url", "postgres://xqzmarker@db/parcels").contains("xqzmarker"));
    assert!(sent_under(None, "exception.stacktrace", "  pay(card, token=xqzmarker)").contains("xqzmarker"));
    assert!(sent_under(None, "gen_ai.usage.input_tokens", "xqzmarker").contains("xqzmarker"));
    assert!(!sent_under(Some("redact = ['email']"), "url.query", "email=xqzmarker").contains("xqzmarker"));
}

#[test]
fn a_secret_parameter_is_hidden_though_its_url_is_percent_encoded() {
    for (value, kept) in [
        ("https://shop/login?next=%2Fquote%3Ftoken%3Dxqzmarker", "?next=%2Fquote%3Ftoken%3D[redacted]"),
        ("https://shop/quote?%74oken=xqzmarker", "?%74oken=[redacted]"),
        ("/quote?toke%6e=a%26xqzmarker%20xqzmarker&to=oslo", "?toke%6e=[redacted]&to=oslo"),
        ("/login?next=%2F%3fsig%3dxqzmarker%26to%3Doslo&a=b", "sig%3d[redacted]%26to%3Doslo&a=b"),
        ("/a?b=%2Fc%3Fd%3D%252Fe%253Fjwt%253Dxqzmarker%26f%3Dg", "jwt%253D[redacted]%26f%3Dg"),
        ("/a?b=%2F%3Fuser%255Bpwd%255D%3Dxqzmarker%26jwt%3Dxqzmarker", "%3D[redacted]%26jwt%3D[redacted]"),
        ("/to/https%3A%2F%2Fada%3Axqzmarker%40db%2Fparcels", "ada%3A[redacted]%40db%2Fparcels"),
        ("/a?b=c&d=token%25252525253Dxqzmarker", "/a?b=c&d=token[redacted]"),
    ] {
        assert!(sent_under(None, "url.full", value).contains(kept), "{value}");
        for key in ["url.full", "name", "message", "event", "exception.message"] {
            assert!(!sent_under(None, key, value).contains("xqzmarker"), "{key} = {value}");
        }
    }
    for plain in ["/find?q=a%3Dxqzmarker%20100%25", "/users/xqzmarker%40shop?next=%2F%3Fa%3Db", "/xqzmarker%3"] {
        assert!(sent_under(None, "url.full", plain).contains(plain), "{plain}");
    }
}

#[test]
fn a_piece_that_began_on_trust_has_each_record_once_and_no_later_spans_value() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    let spans = [wrap(&[5], b"greet xqzmarker"), pair(&[9], "api_key", &wrap(&[1], MARKER))];
    let spans = spans.map(|fields| failed_span(&fields, b""));
    // The later traces' spans have templates, and each trace lies in two extents.
    for trace in 1..10 {
        rig.record(&[begin(trace, 1, 0), record(trace, 1, 0, Body::Span(&spans[0]))]);
        rig.wait(1_000);
        rig.record(&[record(trace, 1, 0, Body::Span(&spans[1])), end(trace, 1)]);
        rig.ask(0, trace, Class::Error);
        let sent =
            rig.sent.iter().filter_map(|(_, it)| if let ToCoordinator::Piece(it) = it { Some(it) } else { None });
        assert_eq!(Vec::from_iter(sent.map(|piece| (records(&piece.records).count(), piece.left))), [(4, 0)]);
        let sent = String::from_utf8_lossy(&traffic(&mut rig)).into_owned();
        assert!(sent.contains("greet ") && !sent.contains("xqzmarker"), "{trace}");
    }
}
