//! Traces grouped by kind of failure.

use std::cmp::Reverse;

use axum::Json;
use axum::extract::State;
use backtrail_pack::Outline;
use futures::future::join_all;
use futures::stream::{self, StreamExt};
use serde_json::{Value, json};

use super::shard::{self, Question, Tallies, Tally};
use super::{Bounds, READS_AT_ONCE, Unreachable, limit};
use crate::Api;
use crate::error::Failure;
use crate::json::time_ns;
use crate::params::Params;
use crate::reader::{Reader, Wanted};

pub(crate) async fn kinds(api: State<Api>, mut params: Params) -> Result<Json<Value>, Failure> {
    let (bounds, limit) = (Bounds::take(&mut params)?, limit(&mut params)?);
    params.finish()?;
    let shards = api.store.shards();
    let ask = |shard| shard::ask::<Tallies>(&*api.store, shard, Question::Tally(bounds.clone()));
    let (mut all, mut unreachable) = (Tallies::default(), Unreachable::default());
    for (shard, answer) in (0..).zip(join_all((0..shards).map(ask)).await) {
        match answer {
            Ok(Tallies { kinds, total, truncated }) => {
                all.total += total;
                all.truncated |= truncated;
                for (kind, tally) in kinds {
                    all.kinds.entry(kind).and_modify(|sum| sum.absorb(&tally)).or_insert(tally);
                }
            }
            Err(error) => drop(unreachable.0.insert(shard, error)),
        }
    }
    let mut unreachable = unreachable.unless_all(shards)?;

    let mut largest: Vec<(u64, Tally)> = all.kinds.into_iter().collect();
    largest.sort_unstable_by_key(|&(kind, tally)| (Reverse(tally.count), kind));
    largest.truncate(limit);
    let reader = api.reader();
    let described = stream::iter(largest).map(|(kind, tally)| describe(&reader, kind, tally));
    let mut kinds = Vec::new();
    for (tally, described) in described.buffered(READS_AT_ONCE).collect::<Vec<_>>().await {
        match described {
            Ok(kind) => kinds.push(kind),
            Err(Failure::Unavailable(error)) => drop(unreachable.0.insert(tally.newest.key.trace.shard(shards), error)),
            // The kind's newest trace has just expired, and so have the others.
            Err(_) => {}
        }
    }
    Ok(Json(json!({
        "kinds": kinds, "total": all.total, "truncated": all.truncated, "unreachable_shards": unreachable.to_json(),
    })))
}

/// The index has only a kind's hash, so its words come from its newest trace.
async fn describe(reader: &Reader, kind: u64, tally: Tally) -> (Tally, Result<Value, Failure>) {
    let example = reader.find(tally.newest.key.trace, Wanted::Number(tally.newest.revision as usize)).await;
    let described = example.map(|example| {
        let cause = Outline::cause(&example.evidence.headline, &example.evidence.triggers);
        json!({
            "kind": format!("{kind:016x}"), "class": example.outline.class,
            "service": cause.site.service, "operation": cause.site.operation, "error": cause.error,
            "count": tally.count, "partial": tally.partial, "max_duration_ns": tally.max_duration_ns,
            "first": time_ns(tally.first_unix_ns), "last": time_ns(tally.newest.key.start_unix_ns),
            "example": example.trace.to_string(),
        })
    });
    (tally, described)
}
