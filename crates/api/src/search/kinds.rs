//! Traces grouped by their cause, and counted over time.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use axum::Json;
use axum::extract::State;
use backtrail_model::Basis;
use backtrail_pack::Evidence;
use futures::future::join_all;
use futures::stream::{self, StreamExt};
use serde_json::{Value, json};

use super::shard::{self, Question};
use super::tally::{Tallies, Tally};
use super::timeline::Timeline;
use super::{Bounds, READING_TIME, READS_AT_ONCE, Terms, Unreachable, conditions, limit};
use crate::error::Failure;
use crate::json::time_ns;
use crate::params::Params;
use crate::reader::Reader;
use crate::{Api, Stored};

pub(crate) async fn kinds(api: State<Api>, mut params: Params) -> Result<Json<Value>, Failure> {
    let ((bounds, terms), limit) = (conditions::take(&mut params)?, limit(&mut params)?);
    params.finish()?;
    api.with_asides((&bounds, &terms), true, count(&api, &bounds, &terms, limit)).await.map(Json)
}

pub(super) async fn count(api: &Api, bounds: &Bounds, terms: &Terms, limit: usize) -> Result<Value, Failure> {
    let admission = api.scheduler.admit().await?;
    let shards = api.store.shards();
    let question = || Question::tally(bounds, terms);
    let ask = |shard| shard::ask::<Tallies>(&*api.store, shard, question(), admission.deadline - READING_TIME);
    let (mut all, mut unreachable) = (Tallies::default(), Unreachable::default());
    let mut maybe_lost = BTreeSet::new();
    for (shard, answer) in (0..).zip(join_all((0..shards).map(ask)).await) {
        match answer {
            Ok(tallies) => {
                maybe_lost.extend(tallies.maybe_lost.then_some(shard));
                all.absorb(tallies)
            }
            Err(error) => drop(unreachable.0.insert(shard, error)),
        }
    }
    let mut unreachable = unreachable.unless_all(shards)?;

    // A limit that was not given is that of the stored traces.
    let (first, last) = bounds.active_unix_ns.clone().into_inner();
    let (stored_first, stored_last) = all.range_unix_ns.unwrap_or(first..=first).into_inner();
    let first = if first == 0 { stored_first } else { first };
    let timeline = Timeline::over(first..=if last == u64::MAX { stored_last } else { last });
    let totals = timeline.counts(all.kinds.values().flat_map(|tally| &tally.buckets));

    let mut largest: Vec<(u64, Tally)> =
        all.kinds.into_iter().filter_map(|(kind, tally)| Some((kind?, tally))).collect();
    largest.sort_unstable_by_key(|(kind, tally)| (Reverse(tally.count), *kind));
    largest.truncate(limit);
    let reader = api.reader();
    let examples: Vec<_> = largest.iter().map(|(_, tally)| tally.newest.key.trace).collect();
    let described =
        stream::iter(largest.into_iter().zip(reader.revisions(&examples).await)).map(|((kind, tally), all)| {
            let seal = all.ok().and_then(|all| Some(all[tally.newest.and_later(&all)?.start].seal));
            api.scheduler.read(describe(&reader, &timeline, kind, tally, seal))
        });
    let mut kinds = Vec::new();
    for (tally, described) in described.buffered(READS_AT_ONCE).collect::<Vec<_>>().await {
        let shard = tally.newest.key.trace.shard(shards);
        match described {
            Ok(kind) => kinds.push(kind),
            Err(Failure::Unavailable(error)) => drop(unreachable.0.insert(shard, error)),
            Err(Failure::Absent { body, .. }) if body["state"] == "maybe_lost" => drop(maybe_lost.insert(shard)),
            // The kind's newest trace has just expired, and so have the others.
            Err(_) => {}
        }
    }
    Ok(json!({
        "kinds": kinds, "total": totals.iter().sum::<u64>(),
        "timeline": {"start": time_ns(timeline.start_unix_ns()), "step_ns": timeline.step_ns, "counts": totals},
        "short_by": all.short_by, "unconfirmed": all.unconfirmed, "unread": all.unread,
        "truncated": all.searched_back_to_unix_ns.is_some(),
        "searched_back_to": all.searched_back_to_unix_ns.map(time_ns), "unreachable_shards": unreachable.to_json(),
        "maybe_lost_shards": maybe_lost,
    }))
}

/// The index has only a kind's hash, so its words come from its newest trace.
async fn describe(
    reader: &Reader,
    timeline: &Timeline,
    kind: u64,
    tally: Tally,
    seal: Option<Stored>,
) -> (Tally, Result<Value, Failure>) {
    let trace = tally.newest.key.trace;
    let example = match async { reader.evidence(trace, seal?).await }.await {
        Some(it) if it.outline().kind == kind => Ok(it),
        // A whole read says why it failed, or gives the services their full names.
        _ => reader.find_seal(trace, tally.newest.revision as usize).await.map(|opened| opened.evidence),
    };
    let is_wait = |it: &Evidence| it.cause().basis == Basis::Wait;
    let dependency = match example.as_ref().is_ok_and(is_wait) {
        true => {
            async {
                reader.find_seal(trace, tally.newest.revision as usize).await.ok()?.with_dependency().await.dependency
            }
            .await
        }
        false => None,
    };
    let described = example.map(|example| {
        let cause = example.cause();
        json!({
            "kind": format!("{kind:016x}"), "class": example.class(), "basis": cause.basis,
            "service": cause.site.service, "operation": cause.site.operation, "error": cause.error,
            "timed_out": cause.is_timeout(), "approximate": example.headline.is_cause_approximate,
            "count": tally.count, "partial": tally.partial, "max_duration_ns": tally.max_duration_ns,
            "first": time_ns(tally.first_unix_ns), "last": time_ns(tally.newest.key.unix_ns),
            "example": trace.to_string(), "example_dependency": dependency, "counts": timeline.counts(&tally.buckets),
        })
    });
    (tally, described)
}
