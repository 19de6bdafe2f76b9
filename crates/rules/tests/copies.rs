//! A hidden value leaves in no part of its span, and no further rule brings it back.

#[expect(dead_code)]
mod support;

use backtrail_model::identity::{DistinctSpans, Identifier};
use backtrail_model::proto::Value::{self, Bytes, Varint};
use backtrail_rules::{Judge, Redactor, Rules};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use support::{KEY, message, source, span};

fn redactor(keys: &[&str]) -> Redactor {
    let mut judge = Judge::new(KEY);
    judge.set_rules(Rules::parse(&format!("redact = {keys:?}")).unwrap());
    judge.redactor().clone()
}

fn nested(number: u32, content: &[u8]) -> Vec<u8> {
    message(&[(number, Bytes(content))])
}

fn pair(number: u32, key: &str, value: (u32, Value<'_>)) -> Vec<u8> {
    nested(number, &[nested(1, key.as_bytes()), nested(2, &message(&[value]))].concat())
}

fn text(number: u32, key: &str, value: &str) -> Vec<u8> {
    pair(number, key, (1, Bytes(value.as_bytes())))
}

fn list(number: u32, key: &str, items: &[&str]) -> Vec<u8> {
    let items = Vec::from_iter(items.iter().flat_map(|item| nested(1, &nested(1, item.as_bytes()))));
    pair(number, key, (5, Bytes(&items)))
}

/// The fields of a span that have this text, one in each place that can hold one.
fn places(copy: &str) -> Vec<Vec<u8>> {
    let in_event = |key| nested(11, &[nested(2, b"exception"), text(3, key, copy)].concat());
    vec![
        in_event("exception.message"),
        in_event("exception.stacktrace"),
        nested(11, &nested(2, copy.as_bytes())),
        nested(13, &text(4, "note", copy)),
        nested(15, &nested(2, copy.as_bytes())),
        nested(5, copy.as_bytes()),
        text(9, "db.query.text", copy),
        list(9, "recipients", &["nobody", copy]),
        pair(9, "order", (6, Bytes(&text(1, "customer", copy)))),
        pair(9, "body", (7, Bytes(copy.as_bytes()))),
    ]
}

fn shows(bytes: &[u8], value: &str) -> bool {
    memchr::memmem::find(bytes, value.as_bytes()).is_some()
}

#[test]
fn a_copy_is_hidden_in_every_part_of_its_span_and_of_the_traces_other_spans() {
    let holders = [
        ("jo.smith@mail.example", text(9, "user.email", "jo.smith@mail.example")),
        ("live8f3a91c07be2", text(9, "url.query", "to=NO&api_key=live8f3a91c07be2")),
        ("live8f3a91c07be2", nested(15, &nested(2, b"GET https://maps.example/?token=live8f3a91c07be2 failed"))),
    ];
    for ((secret, holder), is_same_span) in holders.iter().flat_map(|it| [(it, true), (it, false)]) {
        for place in places(&format!("no account for {secret} in zone 7")) {
            let (mut redactor, mut copying) = (redactor(&["user.email"]), [span("quote", 5), place].concat());
            if is_same_span {
                copying.extend(holder)
            } else {
                redactor.learn(holder)
            }
            let left = redactor.span(&copying);
            assert!(!shows(&left, secret), "{}", left.escape_ascii());
        }
    }
}

#[test]
fn a_copy_in_a_key_is_hidden_in_the_values_own_span() {
    let span = [text(9, "user.email", "jo@mail.example"), text(9, "cart.jo@mail.example.size", "7")].concat();
    assert!(redactor(&["user.email"]).span(&span).ends_with(&text(9, "cart.[redacted].size", "7")));
}

#[test]
fn only_the_copy_is_taken_out_of_a_stack_trace_and_a_number_is_a_copy_too() {
    let trace = nested(11, &text(3, "exception.stacktrace", "in quote()\nValueError: no PIN 4821, and 148210 is none"));
    let numbers = [pair(9, "pin", (3, Varint(4821))), pair(9, "typed", (3, Varint(4821)))].concat();
    let kept = pair(9, "rows", (3, Varint(48210)));
    let whole = [span("quote", 5), numbers, kept.clone(), trace].concat();
    let left = redactor(&["pin"]).span(&whole);
    assert!(shows(&left, "in quote()\nValueError: no PIN [redacted], and 148210 is none"), "{}", left.escape_ascii());
    let has = |field: &[u8]| memchr::memmem::find(&left, field).is_some();
    assert!(has(&text(9, "typed", "[redacted]")) && has(&kept), "{}", left.escape_ascii());
}

#[test]
fn no_further_rule_reveals_anything() {
    const KEYS: [&str; 9] =
        ["url.full", "url.query", "next", "url.path", "http.route", "user.*", "exception.message", "order", "zone"];
    const FORMS: [&str; 9] = [
        "{}",
        "/users/{}",
        "https://maps.example/v1?zone=7&api_key={}&lang=en",
        "https://shop.example/?next=https://pay.example/?token={}",
        "/login?next=%2Fpay%3Ftoken%3D{}",
        "postgres://app:{}@db/orders",
        "jdbc:sqlserver://db;user=app;password={};zone=7",
        "key {} has expired",
        "zone={}",
    ];
    let (mut random, mut hidden) = (SmallRng::seed_from_u64(1), 0);
    for _ in 0..3_000 {
        let values = ["AIzaSyD4k9Qx7Lm2", "4929731658204417", "lovelace"];
        let mut field = || {
            let copy = FORMS.choose(&mut random).unwrap().replace("{}", values.choose(&mut random).unwrap());
            let key = KEYS.choose(&mut random).unwrap().replace('*', "name");
            if random.random() { text(9, &key, &copy) } else { places(&copy).choose(&mut random).unwrap().clone() }
        };
        let spans = [(); 2].map(|()| [span("quote", 5), field(), field(), field()].concat());
        let keys = Vec::from_iter(KEYS.choose_multiple(&mut random, 3).copied());
        let shown = |keys| {
            let mut redactor = redactor(keys);
            spans.iter().for_each(|span| redactor.learn(span));
            let left = spans.iter().map(|span| redactor.span(span).into_owned()).collect::<Vec<_>>().concat();
            (values.map(|value| shows(&left, value)), left)
        };
        for count in 0..keys.len() {
            let ((before, _), (after, left)) = (shown(&keys[..count]), shown(&keys[..=count]));
            assert!(before.iter().zip(after).all(|(&was, is)| was || !is), "{keys:?} {count}: {}", left.escape_ascii());
            hidden += u32::from(before != after);
        }
    }
    assert!(hidden > 500, "{hidden}");
}

#[test]
fn a_urls_password_is_hidden_in_any_form_and_any_place() {
    let urls = [
        "jdbc:oracle:thin:scott/Pw7kq@//db:1521/orders",
        "jdbc:oracle:thin:scott/\"a Pw7kq\"@db:1521:orders",
        "jdbc:derby:orders;user=app;password=Pw7kq",
        "jdbc:h2:mem:orders;USER=app;PASSWORD=a#b&Pw7kq;MODE=MySQL",
        "jdbc:teradata://db/USER=app,PASSWORD=Pw7kq",
        "jdbc:mysql://(host=db,user=app,password=Pw7kq)/orders",
        "jdbc:sqlserver://db;user=app;password={a;b}} Pw7kq}",
        "Server=db; User Id=app; Password=Pw7kq; Pooling=true",
        "postgres://app:a/Pw7kq@db/orders",
        "postgres://app:123/Pw7kq@db",
        "amqp://app:a#Pw7kq@queue",
        "redis://:a?Pw7kq@cache:6379",
        "https://app:a@b/Pw7kq@api.example/v1",
        "https://app.example/callback#access_token=Pw7kq",
        "myapp:callback#access_token=Pw7kq",
    ];
    for url in urls.map(|url| format!("cannot open {url} now")) {
        let exception = nested(11, &text(3, "exception.message", &url));
        for place in [exception, nested(15, &nested(2, url.as_bytes())), nested(5, url.as_bytes())] {
            assert!(!shows(&redactor(&[]).span(&place), "Pw7kq"), "{}", place.escape_ascii());
        }
    }
    for url in ["https://host:8080/users/a@b.c", "https://host/@ada", "http://[::1]:80/a@b", "file:///C:/node/@types"] {
        let span = text(9, "url.full", url);
        assert_eq!(redactor(&[]).span(&span), span, "{url}");
    }
}

#[test]
fn a_commands_secrets_are_hidden() {
    let commands: [&[&str]; 10] = [
        &["worker", "--password=#Pw7kq"],
        &["sh", "-c", "worker --password  Pw7kq"],
        &["worker", "--password=\"a Pw7kq\""],
        &["worker", "--password", "'a Pw7kq'"],
        &["worker", "-Dx.password=a&Pw7kq"],
        &["worker", "--db", "postgres://app:Pw7kq@db/orders"],
        &["worker", "--password=Pw7kq", "--verbose"],
        &["java", "-Dspring.datasource.password=Pw7kq", "-jar", "worker.jar"],
        &["worker", "--api-key", "Pw7kq", "--verbose"],
        &["env", "DB_PASSWORD=Pw7kq", "worker"],
    ];
    for words in commands {
        for resource in [list(1, "process.command_args", words), text(1, "process.command_line", &words.join(" "))] {
            let source = backtrail_model::Source { resource, ..source("orders") };
            let left = redactor(&[]).source(&source).resource;
            assert!(!redactor(&[]).passes_source(&source));
            assert!(!shows(&left, "Pw7kq") && shows(&left, "worker"), "{}", left.escape_ascii());
        }
    }
}

#[test]
fn a_span_is_the_same_one_once_a_copy_has_been_cut_out_of_it() {
    let (secret, mut learnt) = ("jo.smith@mail.example", redactor(&["user.email"]));
    learnt.learn(&text(9, "user.email", secret));
    for place in places(&format!("/users/{secret}/orders")) {
        let (span, mut spans) = ([span("quote", 5), place].concat(), DistinctSpans::default());
        let copies = [&span[..], &learnt.span(&span)].map(|copy| spans.insert(Identifier::default().identify(copy)));
        assert_eq!(copies, [true, false], "{}", span.escape_ascii());
    }
}

#[test]
fn a_traces_hidden_values_leave_its_source_alone_since_other_traces_share_that() {
    let (mut redactor, resource) = (redactor(&[]), text(1, "deployment.environment.name", "production"));
    redactor.learn(&text(9, "url.query", "token=production"));
    let source = backtrail_model::Source { resource, ..source("orders") };
    assert_eq!(redactor.source(&source), source);
}

#[test]
fn a_secret_that_looks_like_ordinary_text_hides_no_key_status_or_stack_trace() {
    let frames = "\tat org.springframework.beans.factory.support.AbstractBeanFactory.getBean(BeanFactory.java:2)\n";
    let status = pair(9, "http.response.status_code", (3, Varint(500)));
    let ordinary = [status, nested(11, &text(3, "exception.stacktrace", &frames.repeat(400)))].concat();
    let secrets = [text(9, "url.query", "page_token=500&token=response"), text(9, "authorization", "Bearer x7Kq9")];
    let (mut redactor, span) = (redactor(&[]), [&secrets.concat()[..], &ordinary].concat());
    redactor.learn(&span);
    assert!(redactor.span(&span).ends_with(&ordinary));
}

#[test]
fn a_large_hidden_value_is_read_once_however_many_texts_its_span_has() {
    let texts = Vec::from_iter((0..2_000).flat_map(|number| text(9, "note", &format!("{number}%20off"))));
    let span = [text(9, "body", &"lorem ipsum ".repeat(25_000)), texts.clone()].concat();
    let began = std::time::Instant::now();
    assert!(redactor(&["body"]).span(&span).ends_with(&texts));
    assert!(began.elapsed().as_secs() < 10, "it takes milliseconds, and took half a minute while it was quadratic");
}
