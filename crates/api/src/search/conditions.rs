//! A search's conditions: taking them from a request, and testing a stored revision against them.

use backtrail_pack::term::Term;
use backtrail_pack::{BadComparison, Comparison};
use backtrail_query::traceql::Query;
use backtrail_query::{Bounds, Terms};
use futures::TryStreamExt;

use super::breakdown::cause_has;
use crate::Unavailable;
use crate::error::Failure;
use crate::params::Params;
use crate::reader::{Opened, offload, unpacked_bytes};

const MAX_ATTRIBUTES: usize = 16;
const MAX_CAUSE_VALUES: usize = 8;

pub(crate) fn take(params: &mut Params) -> Result<(Bounds, Terms), Failure> {
    let (mut bounds, terms) = (take_bounds(params)?, take_terms(params)?);
    terms.query.iter().for_each(|query| query.narrow(&mut bounds));
    Ok((bounds, terms))
}

pub(crate) fn take_query(params: &mut Params) -> Result<Option<Query>, Failure> {
    params.text("q")?.map(|text| text.parse()).transpose().map_err(Failure::bad)
}

fn take_bounds(params: &mut Params) -> Result<Bounds, Failure> {
    let (start, end) = (params.time_ns("start")?, params.time_ns("end")?);
    let (shortest, longest) = (params.duration_ns("min_duration")?, params.duration_ns("max_duration")?);
    checked(Bounds {
        active_unix_ns: start.unwrap_or(0)..=end.map_or(u64::MAX, |end| end.saturating_sub(1)),
        duration_ns: shortest.unwrap_or(0)..=longest.unwrap_or(u64::MAX),
        class: params.variant("class", "error, undecided, slow, manual, sampled, related, baseline or cleared")?,
        verdict: params.variant("verdict", "complete, unverified or partial")?,
        doubt: params.variant("doubt", "near or remote")?,
        kind: params.hex("kind")?,
        trace: None,
    })
}

/// Refuses ranges that nothing can lie in.
pub(crate) fn checked(bounds: Bounds) -> Result<Bounds, Failure> {
    if *bounds.active_unix_ns.start() > bounds.active_unix_ns.end().saturating_add(1) {
        return Err(Failure::bad("start is after end"));
    } else if bounds.duration_ns.is_empty() {
        return Err(Failure::bad("the least duration is over the greatest"));
    }
    Ok(bounds)
}

fn take_terms(params: &mut Params) -> Result<Terms, Failure> {
    let (service, operation, host) = (params.text("service")?, params.text("operation")?, params.text("host")?);
    let (rule, related) = (params.text("rule")?, params.take("related", "a trace ID", |id| id.parse().ok())?);
    let mut terms = Terms { service, operation, host, rule, related, query: take_query(params)?, ..Terms::default() };
    params.all("attribute").iter().try_for_each(|filter| add_attribute(&mut terms, filter.parse()))?;
    terms.cause = params.all("cause").iter().map(|it| it.parse()).collect::<Result<_, _>>().map_err(Failure::bad)?;
    if terms.cause.len() > MAX_CAUSE_VALUES || terms.cause.iter().any(|filter| filter.equal_text().is_none()) {
        return Err(Failure::bad(format!("give cause as key=value, at most {MAX_CAUSE_VALUES} times")));
    }
    Ok(terms)
}

pub(crate) fn add_attribute(terms: &mut Terms, comparison: Result<Comparison, BadComparison>) -> Result<(), Failure> {
    if terms.attributes.len() == MAX_ATTRIBUTES {
        return Err(Failure::bad(format!("give at most {MAX_ATTRIBUTES} attributes")));
    }
    terms.attributes.push(comparison.map_err(Failure::bad)?);
    Ok(())
}

pub(crate) async fn are_met_by(terms: &Terms, opened: &Opened) -> Result<bool, Unavailable> {
    Ok(are_met_by_spans(terms, opened).await? && cause_has(opened, &terms.cause).await?)
}

/// Reads only the entries that may help, and only until every condition is met.
async fn are_met_by_spans(terms: &Terms, opened: &Opened) -> Result<bool, Unavailable> {
    let Some(mut seen) = terms.examine_evidence(opened.trace, &opened.evidence) else { return Ok(false) };
    // Any entry of the service may show that the service has a key.
    let service =
        terms.service.iter().filter(|_| !terms.attributes.is_empty()).map(|name| Term::Service(name.as_bytes()).hash());
    let mut contents = match terms.is_indexed() {
        true => opened.contents_with_any(terms.hashes().into_iter().flatten().chain(service).collect()),
        false => opened.contents(),
    };
    let room = if terms.query.as_ref().is_some_and(Query::needs_tree) { opened.room().await } else { None };
    let mut all_bytes = 0;
    while !terms.are_surely_met(&seen) {
        let Some(content) = contents.try_next().await? else {
            let terms = terms.clone();
            return Ok(offload(all_bytes, move || (terms.conclude(&seen), room)).await.0);
        };
        let (terms, bytes) = (terms.clone(), unpacked_bytes(&content));
        all_bytes += bytes;
        seen = offload(bytes, move || terms.examine(&content, seen)).await;
    }
    Ok(true)
}
