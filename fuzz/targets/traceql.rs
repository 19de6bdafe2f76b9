//! Any text as a TraceQL query, and any bytes as the spans that it tests. Neither may panic, and a trace must match exactly if
//! some of its spans do.
#![no_main]

use backtrail_model::{Source, SpanGroup, TraceId};
use backtrail_pack::{Content, Evidence};
use backtrail_query::traceql::{Field, Query};
use backtrail_query::{Bounds, Terms};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut parts = input.splitn(2, |&byte| byte == 0);
    let (text, spans) = (String::from_utf8_lossy(parts.next().unwrap_or_default()), parts.next().unwrap_or_default());
    if let Some(field) = Field::parse(&text) {
        assert_eq!(Field::parse(&field.to_string()), Some(field));
    }
    let Ok(query) = text.parse::<Query>() else { return };
    query.narrow(&mut Bounds::default());
    query.without(&Field::parse("name").unwrap());
    let (trace, evidence) = (TraceId::from(1), Evidence::default());
    let spans = vec![SpanGroup { source: Source::default().into(), count: 1, bytes: spans.to_vec().into() }];
    let mut fields = backtrail_model::proto::Fields::new(&spans[0].bytes);
    let is_sound = fields.all(|field| matches!(field, (2, backtrail_model::proto::Value::Bytes(_))))
        && fields.rest().is_empty()
        && !spans[0].bytes.is_empty();
    let matched = query.matched((trace, &evidence), &spans, 3);
    let terms = Terms { query: Some(query), ..Terms::default() };
    terms.hashes();
    terms.reaches();
    let seen = terms.examine(&Content { evidence: None, spans }, terms.examine_evidence(trace, &evidence).unwrap());
    assert!(!is_sound || terms.conclude(&seen) == (matched.count > 0));
});
