//! Tempo's search. Grafana fails on a field that Tempo's answer lacks, so all else goes among a span set's attributes.

use std::collections::HashMap;

use axum::Json;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use backtrail_model::record::VERDICT_KEY;
use backtrail_query::traceql::{Matched, MatchedSpan, Query, Shown};
use serde_json::{Value, json};

use super::survey::{Caveat, durations};
use crate::Api;
use crate::doubt::DOUBT_KEY;
use crate::error::Failure;
use crate::params::Params;
use crate::reader::Opened;
use crate::search::conditions::{checked, take_query};
use crate::search::matching::{take_count, values_to_json};
use crate::search::{Bounds, MAX_LIMIT, Page, Terms};

const DEFAULT_LIMIT: usize = 20;
const SECOND_NS: u64 = 1_000_000_000;

/// The range in `start` and `end`, which are in seconds. Zero stands for none.
pub(super) fn take_range(params: &mut Params) -> Result<Bounds, Failure> {
    let (start, end) = (params.number::<u64>("start")?, params.number::<u64>("end")?.filter(|&end| end > 0));
    let last = end.map_or(u64::MAX, |end| end.saturating_mul(SECOND_NS).saturating_add(SECOND_NS - 1));
    checked(Bounds { active_unix_ns: start.unwrap_or(0).saturating_mul(SECOND_NS)..=last, ..Bounds::default() })
}

pub(super) fn every_span() -> Query {
    Query::from("{}".to_owned())
}

struct Found {
    /// All but its span sets.
    metadata: Value,
    marks: Vec<(&'static str, &'static str)>,
    matched: Matched,
}

impl Found {
    fn new(opened: &Opened, matched: Matched) -> Self {
        let (headline, outline) = (&opened.evidence.headline, &opened.outline);
        let metadata = json!({
            "traceID": opened.trace.to_string(), "rootServiceName": headline.service, "rootTraceName": headline.operation,
            "startTimeUnixNano": outline.start_unix_ns.to_string(),
            "durationMs": u32::try_from(outline.duration_ns / 1_000_000).unwrap_or(u32::MAX),
        });
        let marks = [
            (VERDICT_KEY, Some(outline.verdict.name())),
            (DOUBT_KEY, outline.doubt().map(|doubt| doubt.name())),
            ("backtrail.class", Some(outline.class.name())),
            ("backtrail.warning", opened.loss_warning()),
        ];
        Self { metadata, marks: marks.into_iter().filter_map(|(key, text)| Some((key, text?))).collect(), matched }
    }
}

pub(super) async fn search(api: State<Api>, mut params: Params) -> Result<Response, Failure> {
    if params.text("tags")?.is_some() {
        return Err(Failure::bad("tags is not supported: give a TraceQL query in q"));
    }
    let (shortest, longest) = (params.duration_ns("minDuration")?, params.duration_ns("maxDuration")?);
    let mut bounds = checked(Bounds { duration_ns: durations(shortest, longest), ..take_range(&mut params)? })?;
    let query = take_query(&mut params)?.unwrap_or_else(every_span);
    let limit = params.number("limit")?.filter(|&limit| limit > 0).unwrap_or(DEFAULT_LIMIT).min(MAX_LIMIT);
    let spans = take_count(&mut params, "spss", limit)?.max(1);
    params.finish()?;
    query.narrow(&mut bounds);
    let terms = Terms { query: Some(query.clone()), ..Terms::default() };
    let describe = move |opened: Opened| {
        let query = query.clone();
        async move { Ok(Found::new(&opened, opened.matched(&query, spans).await?)) }
    };
    let results = api.search_and(&bounds, &terms, Page::default(), limit, describe).await?;
    let caveat = api.caveat(&bounds, &results);
    if let Some(Caveat { text, .. }) = caveat.as_ref().filter(|_| results.found.is_empty()) {
        return Err(crate::Unavailable(text.clone()).into());
    }
    let types = Types::of(results.found.iter().flat_map(|found| &found.matched.spans));
    let trace = |Found { metadata, marks, matched }: &Found| {
        let marks = marks.iter().copied().chain(caveat.as_ref().map(|caveat| ("backtrail.search", &*caveat.text)));
        let marks = Value::from_iter(marks.map(|(key, text)| json!({"key": key, "value": {"stringValue": text}})));
        let spans = Value::from_iter(matched.spans.iter().map(|span| types.span(span)));
        let count = u32::try_from(matched.count).unwrap_or(u32::MAX);
        let mut trace = metadata.clone();
        trace["spanSets"] = json!([{"spans": spans, "matched": count, "attributes": marks}]);
        trace
    };
    let metrics = json!({"totalJobs": 1, "completedJobs": u32::from(caveat.is_none())});
    Ok(Json(json!({"traces": Value::from_iter(results.found.iter().map(trace)), "metrics": metrics})).into_response())
}

#[derive(Clone, Copy, PartialEq)]
enum Type {
    Text,
    Number,
    Boolean,
}

/// The type of each field in one answer. Grafana gives a key one column of one type, and fails on a value of another.
struct Types<'a>(HashMap<&'a str, Type>);

impl<'a> Types<'a> {
    fn of(spans: impl Iterator<Item = &'a MatchedSpan>) -> Self {
        let mut types = HashMap::new();
        for (name, values) in spans.flat_map(|span| &span.fields) {
            let own = match values[..] {
                // Grafana keeps numbers as doubles, which would round a larger one.
                [Shown::Integer(number)] if number.unsigned_abs() < 1 << 53 => Type::Number,
                [Shown::Double(_)] => Type::Number,
                [Shown::Boolean(_)] => Type::Boolean,
                _ => Type::Text,
            };
            let shared = types.entry(name.as_str()).or_insert(own);
            *shared = if *shared == own { own } else { Type::Text };
        }
        Self(types)
    }

    /// A field keeps its scope, so that no two share a column.
    fn span(&self, span: &MatchedSpan) -> Value {
        let attribute = |(name, values): &(String, Vec<Shown>)| {
            let value = match (self.0[name.as_str()], &values[..]) {
                (Type::Number, [Shown::Integer(number)]) => json!({"intValue": number.to_string()}),
                (Type::Number, [Shown::Double(number)]) => json!({"doubleValue": number}),
                (Type::Boolean, [Shown::Boolean(flag)]) => json!({"boolValue": flag}),
                (_, [Shown::Text(text)]) => json!({"stringValue": text}),
                _ => json!({"stringValue": values_to_json(values).to_string()}),
            };
            json!({"key": name, "value": value})
        };
        let service = json!({"key": "service", "value": {"stringValue": span.service}});
        json!({
            "spanID": format!("{:016x}", span.id), "name": span.name, "startTimeUnixNano": span.start_unix_ns.to_string(),
            "durationNanos": span.duration_ns.to_string(),
            "attributes": Value::from_iter(span.fields.iter().map(attribute).chain([service])),
        })
    }
}
