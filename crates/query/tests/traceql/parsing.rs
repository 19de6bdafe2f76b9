//! What the parser takes, and how it refuses the rest.

use backtrail_query::Terms;
use backtrail_query::traceql::{Field, MOST_BYTES, Query};
use opentelemetry_proto::tonic::common::v1::{AnyValue, KeyValue, any_value};

use crate::random::Random;

fn refusal(text: &str) -> String {
    text.parse::<Query>().expect_err(text).to_string()
}

#[test]
fn what_is_not_supported_is_refused_by_name() {
    let relations = ["<", "<<", "~", "&>", "&>>", "&<", "&<<", "&~", "!>", "!>>", "!<", "!<<", "!~"];
    for sign in relations {
        assert!(refusal(&format!("{{}} {sign} {{}}")).contains(&format!("the operator {sign} is not supported")));
    }
    for (text, expected) in [
        ("{} | count() > 2", "count() is not supported"),
        ("avg(duration) > 20ms", "avg() is not supported"),
        ("{} | by(name) | count() > 1", "by() is not supported"),
        ("{} | rate() by (name)", "rate() is not supported: only flagged traces"),
        ("{} | quantile_over_time(duration, .9)", "quantile_over_time() is not supported: only flagged"),
        ("{} | {}", "a selector after | is not supported"),
        ("({} | count() > 1) && {}", "a pipeline in brackets is not supported"),
        ("{ .a > 10 * 1024 }", "arithmetic (*) is not supported"),
        ("{ .a + 1 > 2 }", "arithmetic (+) is not supported"),
        ("{ .a = .b }", "comparing two fields is not supported"),
        ("{ nestedSetParent < 0 }", "the intrinsic nestedSetParent is not supported"),
        ("{ span:foo = 1 }", "the intrinsic span:foo is not supported"),
        ("{ parent.a = 1 }", "the scope parent is not supported"),
    ] {
        assert!(refusal(text).contains(expected), "{text}: {}", refusal(text));
    }
}

#[test]
fn a_mistake_is_explained_at_its_place() {
    for (text, expected) in [
        ("status = error", "character 1: expected a selector"),
        ("{ name = \"é\" && }", "character 17: expected a field or a value, not }"),
        ("{ name = \"a\"", "but the query ends"),
        ("{ name == \"a\" }", "write = in place of =="),
        ("{ name = 'a' }", "double quotes"),
        ("{ name = get }", "write the string for name in double quotes"),
        ("{ name = \"a }", "no closing quote"),
        ("{ http.method = \"GET\" }", "as in .http.method"),
        ("{ status = \"error\" }", "status is one of unset, ok, error, with no quotes"),
        ("{ kind > server }", "only with = and !="),
        ("{ duration > \"1s\" }", "takes a duration"),
        ("{ duration > 1d }", "1d is neither a number nor a duration"),
        ("{ true || false && false }", "character 17: && after || needs brackets"),
        ("{true} || {false} && {false}", "character 19: && after || needs brackets"),
        ("{} /* open", "character 4: this comment has no closing */"),
        ("{ duration > 1 }", "with its unit"),
        ("{ duration }", "expected a comparison"),
        ("{ duration =~ \"1\" }", "takes no pattern"),
        ("{ span:id = \"xyz\" }", "16 hex digits"),
        ("{ .a = 9223372036854775808 }", "does not fit in 64 bits"),
        ("{ .a =~ \"\\d\" }", "double the backslash"),
        ("{ .a =~ \"a)|(b\" }", "the pattern is wrong"),
        ("{ .a > nil }", "nil is compared only with"),
        ("{ .backtrail.verdict = \"whole\" }", "one of complete, unverified, partial"),
    ] {
        assert!(refusal(text).contains(expected), "{text}: {}", refusal(text));
    }
}

#[test]
fn each_bound_admits_its_limit_and_refuses_one_more() {
    let joined = |part: &str, sign: &str, count| vec![part; count].join(sign);
    let cases: [(&dyn Fn(usize) -> String, _, _); 8] = [
        (&|bytes| format!("{{}}{}", " ".repeat(bytes - 2)), MOST_BYTES, "at most 4096 bytes"),
        (&|depth| format!("{}{{}}{}", "(".repeat(depth), ")".repeat(depth)), 16, "nested at most 16"),
        (&|depth| format!("{{{}true}}", "!".repeat(depth)), 16, "nested at most 16"),
        (&|count| format!("{{{}}}", joined(".a=1", "||", count)), 64, "at most 64 comparisons"),
        (&|count| joined("{}", ">>", count), 16, "at most 16 selectors"),
        (&|count| format!("{{{}}}", joined(".a=~`a`", "||", count)), 8, "at most 8 patterns"),
        (&|count| format!("{{}}|select({})", joined(".a", ",", count)), 16, "at most 16 fields"),
        (&|levels| format!("{{.a=~`{}\\w{}`}}", "(".repeat(levels), "){25}".repeat(levels)), 2, "pattern is too large"),
    ];
    for (query, limit, expected) in cases {
        query(limit).parse::<Query>().unwrap();
        assert!(refusal(&query(limit + 1)).contains(expected), "{expected}: {}", refusal(&query(limit + 1)));
    }
}

#[test]
fn every_way_to_write_a_condition_means_what_it_says() {
    let mut trace = Random::new(1).trace(0xab);
    let pair = |key: &str, value| KeyValue { key: key.into(), value: Some(AnyValue { value: Some(value) }) };
    trace.spans.truncate(1);
    let span = &mut trace.spans[0].otlp;
    (span.name, span.end_time_unix_nano) = ("say \"é\"\n".into(), span.start_time_unix_nano + 90_500_000_000);
    span.attributes = vec![
        pair("odd key.x", any_value::Value::BoolValue(true)),
        pair("x-id/5", any_value::Value::IntValue((1 << 53) + 1)),
        pair("5xx", any_value::Value::DoubleValue(-0.5)),
    ];
    let seal = trace.seal();
    let evidence = backtrail_pack::Evidence { headline: seal.headline.clone(), ..Default::default() };
    for (text, expected) in [
        (r#"{ span:name = "say \"é\"\n" }"#, true),
        (r#"{ name =~ `say "."\s` }"#, true),
        (r#"{ name =~ "say.*" }"#, true),
        (r#"{ name =~ "say" }"#, false),
        (r#"{ name =~ `say "\w"\n` }"#, false),
        (r#"{ span."odd key.x" }"#, true),
        (r#"{ span."odd key".x && resource."odd key".x = nil }"#, true),
        (r#"{ !resource."odd key".x || !(.nowhere = 1) || !(.nowhere != 1) }"#, false),
        ("{ !(.nowhere != nil) && !(.nowhere = 1 && false) }", true),
        ("// One\n{ true /* && false */ // && false\n } // Two", true),
        ("{ .x-id/5 > 9007199254740992 && .x-id/5 > 9007199254740992.0 && .x-id/5 < maxInt }", true),
        ("{ .x-id/5 = 9007199254740992 }", false),
        ("{ .5xx = -.5 && .5xx = -5e-1 && .5xx > minInt && 0 > .5xx }", true),
        ("{ duration = 1m30.5s && span:duration = 90500ms && trace:duration < .5h }", true),
        (r#"{ trace:id = "AB" && span:id = "1" }"#, true),
        ("{ false && false || true }", true),
        ("{false} && {false} || {true}", true),
        ("{true} || {false} > {false}", true),
        ("{ false } | select(name, .a) with (most_recent=true)", false),
    ] {
        let terms = Terms { query: Some(text.parse().unwrap()), ..Terms::default() };
        assert_eq!(terms.are_met_by_draft(seal.trace, &evidence, &seal.spans), expected, "{text}");
    }
}

#[test]
fn a_query_can_leave_out_one_field() {
    let query: Query = r#"{ (.a = 1 || .a = 2) && name = "x" && .a }"#.parse().unwrap();
    let without = |query: &Query, name| query.without(&Field::parse(name).unwrap());
    let rest = without(&query, ".a").unwrap();
    assert_eq!(String::from(rest.clone()), r#"{ (true || true) && name = "x" && true }"#);
    assert!(without(&rest, "span:name").is_none());
}

/// A short form of fuzz/targets/traceql.rs.
#[test]
fn mangled_queries_are_run_or_refused() {
    let parts = [
        "{",
        "}",
        "(",
        ")",
        "\"",
        "`",
        "\\",
        ".",
        "-",
        "!",
        "|",
        "&",
        ">",
        "~",
        "é",
        "1e",
        "9999999999999999999h",
        " ",
    ];
    let (mut random, mut taken) = (Random::new(7), 0);
    let seal = random.trace(1).seal();
    for _ in 0..20_000 {
        let mut text = random.spans(1).to_string();
        for _ in 0..=random.below(2) {
            let start = text.floor_char_boundary(random.below(text.len() as u64) as usize);
            let end = text.floor_char_boundary(start + random.below(3) as usize);
            text.replace_range(start..end, random.pick(&parts));
        }
        let Ok(query) = text.parse::<Query>() else { continue };
        query.without(&Field::parse("name").unwrap());
        query.matched((seal.trace, &Default::default()), &seal.spans.to_otlp(), 3);
        taken += 1;
    }
    assert!((1000..19_000).contains(&taken), "{taken}");
}
